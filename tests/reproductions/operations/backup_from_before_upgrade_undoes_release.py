#!/usr/bin/env python3
"""S9, O15, B3: backups from before the upgrade from 0.6.0 undo a release, without any warning.

Hosts of 0.6.0 store a coflow. During the rolling upgrade, the operator copies each data directory
while its daemon is stopped. After the last upgrade, the job reads and releases the flow. All daemons
then stop, the directories are restored from the copies, and the build under test starts on them.
The Read must fail, as it does after the restore of a later backup.

With --partial, the cluster has eight hosts. Two keep their current directories and start last. The
Read must fail once they run, because they have the receiver's later witness set.

With --without-times, the restored files get new modification times, as from `cp -r`. That is expected
to fail.

With --control, the operator takes the backups after the last upgrade.
"""

import time
from pathlib import Path

from operator_procedures import get_history, log_step
from support import require_condition, run_scenario

RECEIVER, SENDER = 0, 1
CATCH_UP_TIME_S = 5


def add_options(parser):
    parser.add_argument("--latest-build-directory", type=Path, default="build-release-0.6.0/build")
    parser.add_argument("--partial", action="store_true", help="restore six of eight hosts")
    parser.add_argument("--without-times", action="store_true", help="do not preserve file times")


def restart_hosts(cluster, hosts, creates_backups: bool) -> None:
    for host in hosts:
        cluster.require_repair()
        require_condition(cluster.stop_host(host) == 0, f"host {host} did not stop cleanly")
        if creates_backups:
            cluster.create_backup(host)
        cluster.start_host(host)
    cluster.require_repair()


def check_restore(cluster, options) -> str | None:
    hosts = range(8 if options.partial else 4)
    cluster.start_release(options.latest_build_directory, hosts)
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    restart_hosts(cluster, hosts, creates_backups=not options.control)
    restart_hosts(cluster, hosts, creates_backups=options.control)
    error = cluster.check_flow(RECEIVER, spec, payload)
    require_condition(error is None, f"the Read after the upgrade gives {error}")
    cluster.get_client(RECEIVER).release(spec)
    cluster.require_repair()
    log_step("every host is upgraded, and the flow is released")

    current_hosts = get_history(cluster, RECEIVER)["spares"][-2:] if options.partial else []
    restored_hosts = [host for host in hosts if host not in current_hosts]
    for host in hosts:
        cluster.stop_host(host)
    for host in restored_hosts:
        cluster.restore_backup(host)
        if options.without_times:
            for path in cluster.get_path(host, "data").iterdir():
                path.touch()
    for group in (restored_hosts, current_hosts):
        for host in group:
            cluster.start_host(host)
        time.sleep(CATCH_UP_TIME_S)
    detecting_hosts = [host for host in hosts if "directory_replaced" in cluster.read_log(host)]
    log_step(f"restored hosts {restored_hosts}; hosts {detecting_hosts} log directory_replaced")

    error = cluster.check_flow(RECEIVER, spec, payload)
    log_step("the Read gives", error or "the flow")
    return None if error else "a released flow is delivered again"


run_scenario(check_restore, __doc__, add_options=add_options)
