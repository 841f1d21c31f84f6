#!/usr/bin/python3
"""O4: after the loss of one of three hosts, a restarted receiver delivers its intact flow (K19).

Its disk may be a restored one, so the Read fails with `unavailable` until the operator runs
`coflow recover --assume-current`. With --control, no host is lost.
"""

import signal

from support import asks_for_recovery, run_scenario

RECEIVER, SENDER, LOST_HOST = 0, 1, 2


def check_restart(cluster, options) -> str | None:
    cluster.start_hosts([RECEIVER, SENDER, LOST_HOST])
    cluster.require_repair()
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    if not options.control:
        cluster.stop_host(LOST_HOST, signal.SIGKILL)
    cluster.restart_host(RECEIVER)
    error = cluster.check_flow(RECEIVER, spec, payload)
    if not options.control:
        if not asks_for_recovery(error):
            return f"the Read does not ask for coflow recover: {error or 'it succeeds'}"
        cluster.recover_hosts("--assume-current")
        error = cluster.check_flow(RECEIVER, spec, payload)
    if error:
        return f"an intact flow is not delivered: {error}"
    return cluster.check_new_coflow(2, SENDER, RECEIVER)


run_scenario(check_restart, __doc__)
