#!/usr/bin/python3
"""S3, S4, B4: each restart of the host with the last copy restarts host_loss_timeout.

Five hosts with default settings. Host 4 sends three small flows to host 0. At 0 s, one of the two
is lost (--lost-role). At 24 s and 48 s, the other is restarted with SIGTERM and its disk intact.
At 70 s it loses its disk. Both hosts then run with new disks, and host 0 reads the flows.
By S4, the rebuild ends at most 32 s after the first loss.

With --control, the restarts are left out.
"""

import time

import support

RECEIVER, HOLDER = 0, 4
RESTART_TIMES = [24, 48]
SECOND_LOSS_TIME = 70


def check_promise():
    payloads = support.generate_payloads([100, 100_000, 2_000_000])
    lost_host, surviving_host = (
        (HOLDER, RECEIVER) if arguments.lost_role == "holder" else (RECEIVER, HOLDER)
    )
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        time.sleep(3)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy before the loss")

        cluster.kill_host(lost_host)
        loss_time = time.monotonic()
        support.print_step(f"every Send has succeeded, and host {lost_host} is lost")
        for restart_time in [] if arguments.control else RESTART_TIMES:
            time.sleep(max(0, loss_time + restart_time - time.monotonic()))
            cluster.stop_host(surviving_host)
            cluster.start_host(surviving_host)
            support.print_step(f"host {surviving_host} has restarted with its disk")
        time.sleep(max(0, loss_time + SECOND_LOSS_TIME - 3 - time.monotonic()))
        cluster.print_metrics("held_copies", "copies_rebuilt", "unrepaired_flows")
        time.sleep(max(0, loss_time + SECOND_LOSS_TIME - time.monotonic()))

        cluster.replace_disks(surviving_host, lost_host)
        support.print_step(f"host {surviving_host} has lost its disk; both run with new disks")
        support.require_condition(cluster.wait_until_healthy(40), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, (
                f"two disk losses {SECOND_LOSS_TIME} s apart lost acknowledged flows: {failure}"
            )
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(
    __doc__,
    lambda parser: parser.add_argument(
        "--lost-role", choices=["holder", "receiver"], default="holder"
    ),
)
support.run_reproduction(check_promise)
