#!/usr/bin/python3
"""O4, S7: after all nodes are stopped together, one host that stays down blocks no other.

Six hosts are drained in turn and stopped. All but the last one start again, with intact disks. A
finished drain has left every witness set, so the hosts may ask for `coflow recover`, and that for
a recovery_id. After those, their
flows must be readable and new coflows must complete. With --control, the hosts are stopped without a
drain, as docs/operations.md says, and no command may be needed.
"""

from support import require_condition, run_scenario, wait_until

HOSTS = range(6)


def check_restart_after_drain(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    stored = cluster.store_coflow(1, lead=0, sender=1, receiver=0)
    if not options.control:
        print(
            "exit statuses of drain:",
            [cluster.run_command(host, "drain", "--timeout", "1s").returncode for host in HOSTS],
        )
    print("witnessed_hosts:", cluster.get_nonzero_gauges(("witnessed_hosts",)))
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(5))
    for host in HOSTS:
        cluster.stop_host(host)
    for host in HOSTS[:-1]:
        cluster.start_host(host)
    if not options.control:
        wait_until(lambda: "starting" not in map(cluster.get_history_state, HOSTS[:-1]), 60)
        cluster.recover_hosts("--assume-current")
    wait_until(lambda: not cluster.get_nonzero_gauges(("catching_up",)), 60, 1)
    print("catching_up:", cluster.get_nonzero_gauges(("catching_up",)))

    violations = []
    if error := cluster.check_flow(0, *stored):
        violations.append(f"an intact flow is unreadable ({error})")
    try:
        cluster.store_coflow(2, lead=1, sender=2, receiver=3, timeout=5)
    except (coflow.CoflowError, TimeoutError) as error:
        violations.append(f"a new coflow fails ({type(error).__name__}: {error})")
    return "; ".join(violations)


run_scenario(check_restart_after_drain, __doc__)
