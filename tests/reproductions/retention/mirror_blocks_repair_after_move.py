#!/usr/bin/python3
"""S3, S4, B4: after MoveReceiver, a mirror transfer and a repair of one flow share a transfer id.

Five hosts with default settings. Host 0 leads 12 coflows. In each, host 4 sends 100 flows to
itself, so host 0 holds their second copies. Host 4 is lost for good before the coflows end. The job
moves its flows to host 0, host 1 sends them again, and every Send succeeds. 40 s after that loss,
with all health gauges at 0, host 1 restarts with an empty disk. Another 45 s later host 0 restarts
with an empty disk, and reads the flows.

With --control, host 4 is lost before it sends its flows, so host 0 holds no copies for it.
"""

import time

import support

LEAD, SENDER, LOST_HOST = 0, 1, 4
COFLOW_COUNT = 12


def check_promise():
    import coflow

    payloads = support.generate_payloads([20_000] * 101)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        lead, sender, lost_client = map(cluster.get_client, (LEAD, SENDER, LOST_HOST))
        flows = [coflow.ExpectedFlow(flow_id, LOST_HOST) for flow_id in payloads]
        specs = [lead.create_spec(index + 1, flows, timeout=60) for index in range(COFLOW_COUNT)]
        for spec in specs:
            lead.open(spec, flows)
            for flow_id in [] if arguments.control else list(payloads)[:-1]:
                lost_client.send(spec, flow_id, payloads[flow_id], LOST_HOST)
        time.sleep(1)
        cluster.close_client(LOST_HOST)
        cluster.kill_host(LOST_HOST)
        loss_time = time.monotonic()
        for spec in specs:
            lead.move_receiver(spec, LOST_HOST, LEAD)
            handles = [sender.send(spec, *entry, LEAD) for entry in payloads.items()]
            for handle in handles:
                handle.wait(30)
        support.print_step(f"host {LOST_HOST} is lost, and every Send to host {LEAD} has succeeded")
        time.sleep(max(0, loss_time + 40 - time.monotonic()))
        support.require_condition(cluster.wait_until_healthy(10), "unhealthy after the first loss")
        cluster.print_metrics("held_copies", "unrepaired_flows")

        cluster.replace_disks(SENDER)
        support.print_step(f"host {SENDER} has restarted with an empty disk")
        time.sleep(45)
        nonzero_gauges = cluster.get_nonzero_gauges()
        cluster.print_metrics("held_copies", "unrepaired_flows")

        cluster.replace_disks(LEAD, LOST_HOST)
        support.print_step(f"host {LEAD} has restarted with an empty disk")
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy after the restarts")
        failures = [cluster.find_read_failure(LEAD, spec, payloads) for spec in specs]
        if failures := [failure for failure in failures if failure]:
            return True, (
                f"losses 40 s and 45 s apart lost {len(failures)} of {COFLOW_COUNT} complete "
                f"coflows: {failures[0]}"
            )
        if nonzero_gauges:
            return True, f"the repair had not ended 45 s after the restart: {nonzero_gauges}"
        return False, "the repair ended, and Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
