#!/usr/bin/env python3
"""O12, D1: after a clean stop of 0.5.0 and an upgrade, intact disks count as replaced directories.

Six hosts of 0.5.0 have stored a coflow 10 s earlier. The operator stops all daemons with SIGTERM,
as docs/operations.md requires for that release: hosts 1 and 2 first, and the others about 5 s
later, once host 0 has replaced those two witnesses. All six then start with the build under test
and their own directories. Host 0 must deliver its flow without `coflow recover`.

With --control, the operator stops all six daemons at once.
"""

import time
from pathlib import Path

from operator_procedures import log_step
from support import require_condition, run_scenario, wait_until

HOSTS = range(6)
FIRST_STOPPED_HOSTS = (1, 2)


def add_options(parser):
    parser.add_argument(
        "--previous-build-directory", type=Path, default="build-release-0.5.0/build"
    )


def stop_hosts(cluster, hosts):
    for host in hosts:
        cluster.processes[host].terminate()
    for host in hosts:
        exit_status = cluster.processes.pop(host).wait(60)
        require_condition(exit_status == 0, f"host {host} stopped with status {exit_status}")


def upgrade_cluster(cluster, options):
    cluster.start_release(options.previous_build_directory, HOSTS)
    flow = cluster.store_coflow(1, 0, 3, 0)
    cluster.require_repair()
    for client in cluster.clients.values():
        client.close(0)
    cluster.clients.clear()
    time.sleep(10)

    if not options.control:
        stop_hosts(cluster, FIRST_STOPPED_HOSTS)
        log_step(f"hosts {FIRST_STOPPED_HOSTS} have stopped")
        require_condition(
            wait_until(lambda: "witnesses of host 0 are now" in cluster.read_log(0), 30),
            "host 0 did not replace its witnesses",
        )
    stop_hosts(cluster, list(cluster.processes))
    log_step("all hosts have stopped")

    cluster.start_hosts(HOSTS)
    log_step("repaired:", cluster.wait_for_repair(45))
    if error := cluster.check_flow(0, *flow):
        return f"every host runs on its own directory, but Read gives {error}"
    return None


run_scenario(upgrade_cluster, __doc__, add_options=add_options)
