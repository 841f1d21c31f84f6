#!/usr/bin/python3
"""B1, S2, S20: a partial release starts `retention` before a finish_late coflow has ended.

Five hosts with default settings. Host 0 leads a finish_late coflow with a retention of 10 s, flows
0 and 1 to host 1, and flow 2 to host 2. Flows 0 and 1 arrive, and the lead is paused for about
6 s. Meanwhile the job on host 1 reads flow 0 with allow_unknown_status, and releases only that
flow. Flow 2 is sent 14 s after the start, and the senders repeat each Send that ended in
outcome_unknown, as S17 requires. Once all have succeeded, host 1 reads flow 1.

With --control, flow 0 is not released.
"""

import signal
import time

import support

LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3
RECEIVERS_BY_FLOW = {0: RECEIVER, 1: RECEIVER, 2: OTHER_RECEIVER}


def check_promise():
    import coflow

    payloads = support.generate_payloads([1000] * 3)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead, receiver, sender = map(cluster.get_client, (LEAD, RECEIVER, SENDER))
        flows = [coflow.ExpectedFlow(*entry) for entry in RECEIVERS_BY_FLOW.items()]
        spec = lead.create_spec(1, flows, timeout=2, finish_late=True, retention=10)
        start_time = time.monotonic()
        lead.open(spec, flows)

        def send_flow(flow_id):
            return sender.send(spec, flow_id, payloads[flow_id], RECEIVERS_BY_FLOW[flow_id])

        handles = {flow_id: send_flow(flow_id) for flow_id in (0, 1)}
        time.sleep(1)
        cluster.daemons[LEAD].send_signal(signal.SIGSTOP)
        receiver.read(spec, [0], allow_unknown_status=True)
        if not arguments.control:
            try:
                receiver.release(spec, [0])
            except coflow.CoflowError as error:
                support.print_step(f"the release was refused: {error}")
        cluster.daemons[LEAD].send_signal(signal.SIGCONT)

        time.sleep(max(0, start_time + 14 - time.monotonic()))
        handles[2] = send_flow(2)
        if support.repeat_sends(handles, send_flow, 30):
            return False, "a Send did not succeed, so the coflow was not acknowledged"
        support.print_step("every Send has succeeded")
        try:
            receiver.read(spec, [1])
        except coflow.CoflowError as error:
            return True, f"flow 1 was gone when its Send succeeded: {type(error).__name__}: {error}"
        return False, "Read returned the acknowledged flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
