#!/usr/bin/python3
"""O1, R3: the second copies of released flows outlive their drained receiver, and double.

The holder's daemon restarts while the receiver's flows are pruned. With every host running and the
repair gauges at 0, the receiver is drained and removed as docs/operations.md says. Two hosts then
keep copies of the released flows for good, and no command frees them. With --control, the holder
restarts before the prune. With --kill, it is killed just after the prune.
"""

import signal
import time

from support import require_condition, run_scenario, wait_until

HOSTS = range(5)
LEAD, SENDER, RECEIVER = 0, 1, 2
COFLOW_COUNT = 20


def add_options(parser):
    parser.add_argument("--kill", action="store_true")
    parser.add_argument("--delay", type=float, default=0, help="seconds before the drain")
    parser.add_argument("--coflow-count", type=int, default=COFLOW_COUNT)


def check_copies(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    for coflow_id in range(options.coflow_count):
        cluster.store_coflow(coflow_id, LEAD, SENDER, RECEIVER, 3000)
    time.sleep(2)
    if not options.kill:
        cluster.stop_host(SENDER)
        if options.control:
            cluster.start_host(SENDER)
            time.sleep(1)
    pruned = cluster.run_command(RECEIVER, "prune", "--older-than", "1ms")
    require_condition(pruned.returncode == 0, f"prune: {pruned.stderr}")
    if not options.control:
        if options.kill:
            cluster.stop_host(SENDER, signal.SIGKILL)
        cluster.start_host(SENDER)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the restart")
    time.sleep(options.delay)
    cluster.drain_and_remove_host(RECEIVER)
    if wait_until(lambda: not cluster.get_nonzero_gauges(["held_copies"]), 30, 1):
        return None
    return f"released flows keep copies: {cluster.get_nonzero_gauges(['held_copies'])}"


run_scenario(check_copies, __doc__, 'copy_retention = "10s"\nretry_period = "10s"', add_options)
