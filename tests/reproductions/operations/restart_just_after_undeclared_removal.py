#!/usr/bin/python3
"""K19: one of three hosts drains and leaves, and another is killed just after its reload.

Host 1 is paused during that reload, so the witness set cannot change before the kill. With
--control, the cluster file lists the drained host in removed_host_ids after the restart.
"""

import signal

from support import require_condition, run_scenario


def check_restart(cluster, options) -> str | None:
    cluster.start_hosts(range(3))
    spec, payload = cluster.store_coflow(1, lead=0, sender=1, receiver=0)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    drained = cluster.run_command(2, "drain", "--timeout", "40s")
    require_condition(drained.returncode == 0, f"drain of host 2: {drained.stdout}")
    cluster.stop_host(2)
    cluster.reload_host(1, range(2))
    cluster.processes[1].send_signal(signal.SIGSTOP)
    cluster.reload_host(0, range(2))
    cluster.stop_host(0, signal.SIGKILL)
    cluster.processes[1].send_signal(signal.SIGCONT)
    cluster.start_host(0)
    if options.control:
        cluster.settings = "removed_host_ids = [2]"
        for host in range(2):
            cluster.reload_host(host, range(2))
    if not cluster.wait_for_repair(30):
        return f"30 s after the restart, the gauges are {cluster.get_nonzero_gauges()}"
    return cluster.check_flow(0, spec, payload)


run_scenario(check_restart, __doc__)
