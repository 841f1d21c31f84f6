#!/usr/bin/python3
"""B3: a flow is delivered after its release, once every host has returned to an older disk.

The Read must fail with `unavailable`, and after `coflow recover` with `outcome_unknown` (K2).
With --control, only the receiver returns to an older disk.
"""

from support import asks_for_recovery, is_quarantined, run_scenario

HOSTS = range(4)
RECEIVER, SENDER = 0, 1


def check_restore(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    for host in HOSTS:
        cluster.stop_host(host)
        cluster.create_backup(host)
    cluster.start_hosts(HOSTS)
    cluster.get_client(RECEIVER).release(spec)
    for host in HOSTS:
        cluster.stop_host(host)
    for host in [RECEIVER] if options.control else HOSTS:
        cluster.restore_backup(host)
    cluster.start_hosts(HOSTS)
    error = cluster.check_flow(RECEIVER, spec, payload)
    if not error:
        return "a released flow is delivered"
    if options.control:
        return None
    if not asks_for_recovery(error):
        return f"the Read does not ask for coflow recover: {error}"
    cluster.recover_hosts()
    for _ in range(2):
        if not is_quarantined(error := cluster.check_flow(RECEIVER, spec, payload)):
            return f"after coflow recover, the Read gives {error or 'the released flow'}"
        cluster.restart_host(RECEIVER)
    return cluster.check_new_coflow(2, SENDER, RECEIVER)


run_scenario(check_restore, __doc__)
