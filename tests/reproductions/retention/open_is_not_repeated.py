#!/usr/bin/python3
"""S13, O4: after the loss of the lead's disk, a connected client does not repeat a blocking Open.

Five hosts with default settings. Host 0 opens a coflow with a timeout of 20 s, and restarts with an
empty disk while its client stays open. Then the flows are sent. docs/guarantees.md: "the job's
client must repeat `Open`, which a connected one does by itself."

With --control, host 0 restarts with its disk.
"""

import time

import support

LEAD, RECEIVER, SENDER = 0, 1, 4


def check_promise():
    import coflow

    payloads = support.generate_payloads([2000] * 2)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead = cluster.get_client(LEAD)
        flows = [coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in payloads]
        spec = lead.create_spec(1, flows, timeout=20)
        lead.open(spec, flows)
        time.sleep(1)
        cluster.kill_host(LEAD)
        if not arguments.control:
            cluster.erase_disk(LEAD)
        cluster.start_host(LEAD)
        time.sleep(1)
        support.print_step(f"the client has reconnected; status {lead.get_status(spec).status}")

        def send_flow(flow_id):
            return cluster.get_client(SENDER).send(spec, flow_id, payloads[flow_id], RECEIVER)

        try:
            handles = {flow_id: send_flow(flow_id) for flow_id in payloads}
            if flow_ids := support.repeat_sends(handles, send_flow, 30):
                return True, f"the Sends of flows {flow_ids} had not ended 10 s after the deadline"
        except coflow.MissedError as error:
            return True, f"the coflow did not resume on an idle cluster: {error}"
        return False, "the coflow resumed and completed"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
