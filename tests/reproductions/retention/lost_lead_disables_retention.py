#!/usr/bin/python3
"""S9, O19, O4: if the lead is lost, neither `retention` nor `prune` frees a sealed holding.

Five hosts with default settings. Host 0 leads a coflow with a timeout of 0.9 s and a retention of
2 s. Its flow to host 1 arrives, and its flow to host 2 is never sent. Host 0 is killed before the
deadline, and is moved to removed_host_ids. After 60 s, `coflow prune` runs on host 1.

With --control, host 0 is killed only after the deadline.
"""

import time

import support

LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3
WAIT_SECONDS = 60


def check_promise():
    import coflow

    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        payload = support.generate_payload(0, 500_000)
        lead = cluster.get_client(LEAD)
        flows = [coflow.ExpectedFlow(0, RECEIVER), coflow.ExpectedFlow(1, OTHER_RECEIVER)]
        spec = lead.create_spec(1, flows, timeout=0.9, retention=2)
        lead.open(spec, flows)
        cluster.get_client(SENDER).send(spec, 0, payload, RECEIVER)
        time.sleep(0.5)
        if not arguments.control:
            cluster.kill_host(LEAD)
        verified_flow_count = cluster.get_metrics(RECEIVER)["flows_verified"]
        support.require_condition(verified_flow_count > 0, "no flow arrived")
        if arguments.control:
            time.sleep(1)
            cluster.kill_host(LEAD)
        cluster.settings = [f"removed_host_ids = [{LEAD}]", *cluster.settings]
        cluster.write_cluster_file(omitted_host_ids=[LEAD])
        for host_id in cluster.daemons:
            cluster.run_cli(host_id, "reload")

        def is_freed():
            return cluster.get_metrics(RECEIVER)["stored_bytes"] == 0

        if support.wait_until(is_freed, WAIT_SECONDS, 1):
            return False, "the retention freed the flows"
        for command in (["list"], ["prune", "--older-than", "1s"], ["drain", "--timeout", "3s"]):
            result = cluster.run_cli(RECEIVER, *command)
            output = (result.stdout + result.stderr).strip()
            support.print_step(f"coflow {' '.join(command)}: exit {result.returncode}\n{output}")
        cluster.print_metrics("stored_bytes", "receiving_coflows", "held_copies")
        return True, (
            f"{WAIT_SECONDS} s after the deadline, a retention of 2 s had not freed the flows, and "
            f"prune {'freed' if is_freed() else 'did not free'} them"
        )


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
