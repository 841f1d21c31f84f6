#!/usr/bin/python3
"""S5, B9: MoveReceiver makes the new receiver forget a flow that it was fetching again.

Five hosts with default settings. Host 0 leads a coflow with a timeout of 40 s, flow 0 from host 4
to host 1, and flow 1 to host 4. After flow 0 has arrived, host 4 is killed, and the blob of flow 0
is deleted on host 1. The job moves the flows of host 4 to host 1. Host 4 returns with its copy
after 4 s, and sends both flows.

With --control, the blob is not deleted.
"""

import time

import support

LEAD, RECEIVER, SENDER = 0, 1, 4


def check_promise():
    import coflow

    payloads = support.generate_payloads([2_000_000] * 2)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead = cluster.get_client(LEAD)
        flows = [coflow.ExpectedFlow(0, RECEIVER), coflow.ExpectedFlow(1, SENDER)]
        spec = lead.create_spec(1, flows, timeout=40)
        lead.open(spec, flows)

        def send_flow(flow_id):
            return cluster.get_client(SENDER).send(spec, flow_id, payloads[flow_id], RECEIVER)

        send_flow(0)
        time.sleep(1)
        cluster.kill_host(SENDER)
        blob_paths = list(cluster.get_data_directory(RECEIVER).glob("blob-*"))
        support.require_condition(len(blob_paths) == 1, f"expected 1 blob, found {len(blob_paths)}")
        if not arguments.control:
            blob_paths[0].unlink()
        time.sleep(3)
        lead.move_receiver(spec, SENDER, RECEIVER)
        cluster.start_host(SENDER)
        try:
            handles = {flow_id: send_flow(flow_id) for flow_id in payloads}
            if flow_ids := support.repeat_sends(handles, send_flow, 50):
                return True, f"the Sends of flows {flow_ids} had not ended 10 s after the deadline"
        except coflow.MissedError as error:
            return True, f"flow 0 was not fetched in 35 s from its running holder: {error}"
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, failure
        return False, "the coflow completed, and Read returned every flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
