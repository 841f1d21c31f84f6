#!/usr/bin/python3
"""B1, S1: in a cluster of one, a coflow completes although the host has found a flow missing.

One host with allow_single_copy. Flow 0 of two arrives, and its blob is deleted. 3 s later, flow 1 is
sent. The host checks its blobs before it reports, and docs/guarantees.md says: "A coflow does not
complete while a receiver knows that it lacks a flow."

With --control, the blob is not deleted.
"""

import time

import support


def check_promise():
    import coflow

    payloads = support.generate_payloads([2_000_000] * 2)
    with support.Cluster(arguments.build_directory, 1, ["allow_single_copy = true"]) as cluster:
        cluster.start_hosts()
        client = cluster.get_client(0)
        spec = client.create_spec(1, list(payloads), timeout=15)
        client.open(spec, list(payloads))
        handles = [client.send(spec, 0, payloads[0])]
        time.sleep(1)
        blob_paths = list(cluster.get_data_directory(0).glob("blob-*"))
        support.require_condition(len(blob_paths) == 1, f"expected 1 blob, found {len(blob_paths)}")
        if not arguments.control:
            blob_paths[0].unlink()
        time.sleep(3)
        handles.append(client.send(spec, 1, payloads[1]))
        try:
            for handle in handles:
                handle.wait(30)
        except coflow.CoflowError as error:
            return False, f"nothing was acknowledged: {error}"
        if failure := cluster.find_read_failure(0, spec, payloads):
            return True, f"the coflow is complete and both Sends succeeded, but {failure}"
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
