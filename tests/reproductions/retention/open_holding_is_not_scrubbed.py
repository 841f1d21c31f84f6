#!/usr/bin/python3
"""B1, B2, S1, S5: a coflow completes with no intact copy of a flow that its receiver never scrubs.

Five hosts with default settings. Host 0 leads and receives a bulk coflow of two flows. Flow 0
arrives from host 4, and one byte of its blob is changed on host 0. 70 s later, after the time of
two scrubber passes, host 4 loses its job and its disk, and restarts. Another 15 s later, host 3
sends flow 1.

With --control, no byte is changed.
"""

import time

import support

RECEIVER, SECOND_SENDER, FIRST_SENDER = 0, 3, 4


def check_promise():
    import coflow

    payloads = support.generate_payloads([2_000_000] * 2)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead = cluster.get_client(RECEIVER)
        spec = lead.create_spec(1, list(payloads), timeout=105)
        lead.open(spec, list(payloads))
        cluster.get_client(FIRST_SENDER).send(spec, 0, payloads[0])
        time.sleep(1)
        blob_paths = list(cluster.get_data_directory(RECEIVER).glob("blob-*"))
        support.require_condition(len(blob_paths) == 1, f"expected 1 blob, found {len(blob_paths)}")
        if not arguments.control:
            with open(blob_paths[0], "r+b") as blob_file:
                blob_file.write(bytes([payloads[0][0] ^ 1]))
        time.sleep(70)
        cluster.print_metrics("flows_recovered", "unrepaired_flows")

        cluster.replace_disks(FIRST_SENDER)
        support.print_step(f"host {FIRST_SENDER} has restarted with an empty disk")
        time.sleep(15)
        cluster.print_metrics("checksum_failures", "held_copies", "unrepaired_flows")
        try:
            cluster.get_client(SECOND_SENDER).send(spec, 1, payloads[1]).wait(30)
        except coflow.MissedError as error:
            return False, f"nothing was acknowledged: {error}"
        support.print_step(f"the Send has succeeded; the status is {lead.get_status(spec).status}")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, f"the coflow completed without an intact copy of flow 0: {failure}"
        return False, "Read returned every flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
