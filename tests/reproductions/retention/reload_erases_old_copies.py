#!/usr/bin/python3
"""O5, S3, B4: a holder erases its older copies just after a reload that omits their receiver.

Five hosts. copy_retention is 30s instead of 1h, only to shorten the run. Hosts 1 to 4 each send a
flow to host 0, and the flows stay unreleased for longer than copy_retention. Each sender in turn
reloads a cluster file that lacks host 0, and the correct file 2.3 s later. (A mirror pass can
renew a copy first, so one sender is not enough in every run.) 40 s after that, with all health
gauges at 0, host 0 restarts with an empty disk and reads the flows. That is the only disk loss.

With --control, the flows are younger than copy_retention at the reload.
"""

import time

import support

RECEIVER = 0
HOLDERS = [1, 2, 3, 4]
COPY_RETENTION_SECONDS = 30


def check_promise():
    payloads = support.generate_payloads([100, 10_000, 100_000, 2_000_000])
    settings = [f'copy_retention = "{COPY_RETENTION_SECONDS}s"']
    with support.Cluster(arguments.build_directory, 5, settings) as cluster:
        cluster.start_hosts()
        flows = {index: (HOLDERS[index], RECEIVER, payload) for index, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        support.print_step("every Send has succeeded")
        time.sleep(3 if arguments.control else COPY_RETENTION_SECONDS + 2)

        for holder in HOLDERS:
            for omitted_host_ids, duration in (([RECEIVER], 2.3), ([], 0)):
                cluster.write_cluster_file(omitted_host_ids)
                result = cluster.run_cli(holder, "reload")
                support.require_condition(result.returncode == 0, f"reload failed: {result.stderr}")
                time.sleep(duration)
        support.print_step("every host has the correct cluster file again")
        time.sleep(40)
        support.require_condition(cluster.wait_until_healthy(10), "a health gauge is not 0")
        cluster.print_metrics("held_copies", *support.HEALTH_GAUGES)

        cluster.replace_disks(RECEIVER)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy after the restart")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, f"one disk loss with all gauges at 0 lost acknowledged flows: {failure}"
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
