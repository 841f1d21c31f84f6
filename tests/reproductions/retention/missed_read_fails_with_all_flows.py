#!/usr/bin/python3
"""S19: Read of a missed coflow fails at a receiver that has the flow list and every flow.

Five hosts with default settings and no fault. Host 0 leads coflows with a timeout of 18 ms and two
flows to host 1. The second flow is sent shortly before the deadline, so it can arrive in time while
its second copy does not. docs/stored-coflows.md lets a Read of all flows fail with `missed` only at a receiver
that was down or never got its list.

With --control, the second flow is never sent.
"""

import collections
import time

import support

LEAD, RECEIVER, SENDER = 0, 1, 2
COFLOW_COUNT = 300


def check_promise():
    import coflow

    payload = support.generate_payload(0, 20_000)
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER) for flow_id in range(2)]
    result_counts = collections.Counter()
    errors = []
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        receiver, sender = cluster.get_client(RECEIVER), cluster.get_client(SENDER)
        for index in range(COFLOW_COUNT):
            # The first coflow of a client is never shed.
            cluster.close_client(LEAD)
            lead = cluster.get_client(LEAD)
            spec = lead.create_spec(index + 1, flows, timeout=0.018)
            lead.open(spec, flows)
            sender.send(spec, 0, payload, RECEIVER)
            time.sleep(0.012 + index % 30 * 0.0002)
            if not arguments.control:
                receiver.send(spec, 1, payload, RECEIVER)
            try:
                result_counts[str(receiver.read(spec).status)] += 1
            except coflow.MissedError as error:
                # A receiver stores flows only after it has got the list.
                if receiver.read(spec, [0, 1]).flows:
                    errors.append(error)
            receiver.release(spec)
    support.print_step(f"statuses of the successful Reads: {dict(result_counts)}")
    if errors:
        return True, f"{len(errors)} of {COFLOW_COUNT} Reads failed with flows stored: {errors[0]}"
    return False, "every Read returned the flows that had arrived"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
