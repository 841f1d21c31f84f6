#!/usr/bin/python3
"""S9, B3: a restart of the receiver undoes a partial release of a finish_late coflow.

Five hosts with default settings. Host 0 leads a finish_late coflow with flows 0 and 1 to host 1,
and flow 2 to host 2. Flows 0 and 1 arrive, and the lead is killed. The job on host 1 reads them
with allow_unknown_status and releases flow 0, which succeeds. Host 1 restarts with its disk, and
the lead returns. The senders repeat each Send that ended in outcome_unknown, as S17 requires, and
the coflow finishes late. Then host 1 reads the coflow.

With --control, host 1 does not restart.
"""

import time

import support

LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3
RECEIVERS_BY_FLOW = {0: RECEIVER, 1: RECEIVER, 2: OTHER_RECEIVER}
RELEASED_FLOW_ID = 0


def check_promise():
    import coflow

    payloads = support.generate_payloads([1000] * 3)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead, receiver, sender = map(cluster.get_client, (LEAD, RECEIVER, SENDER))
        flows = [coflow.ExpectedFlow(*entry) for entry in RECEIVERS_BY_FLOW.items()]
        spec = lead.create_spec(1, flows, timeout=2, finish_late=True)
        lead.open(spec, flows)

        def send_flow(flow_id):
            return sender.send(spec, flow_id, payloads[flow_id], RECEIVERS_BY_FLOW[flow_id])

        handles = {flow_id: send_flow(flow_id) for flow_id in (0, 1)}
        time.sleep(1)
        cluster.kill_host(LEAD)
        result = receiver.read(spec, allow_unknown_status=True)
        support.require_condition(set(result.flows) == {0, 1}, "flows 0 and 1 did not arrive")
        try:
            receiver.release(spec, [RELEASED_FLOW_ID])
        except coflow.CoflowError as error:
            return False, f"the release was refused: {error}"
        result = receiver.read(spec, allow_unknown_status=True)
        support.print_step(f"flow {RELEASED_FLOW_ID} is released; Read has {sorted(result.flows)}")

        if not arguments.control:
            cluster.stop_host(RECEIVER)
            cluster.start_host(RECEIVER)
        cluster.start_host(LEAD)
        time.sleep(2)
        handles[2] = send_flow(2)
        support.print_step(f"unfinished Sends: {support.repeat_sends(handles, send_flow, 30)}")
        result = receiver.read(spec, allow_unknown_status=True)
        support.print_step(f"Read has status {result.status} and flows {sorted(result.flows)}")
        if RELEASED_FLOW_ID in result.flows:
            return True, f"flow {RELEASED_FLOW_ID} was delivered again after its release"
        return False, f"flow {RELEASED_FLOW_ID} stayed released"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
