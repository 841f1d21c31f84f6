#!/usr/bin/python3
"""S9: a disk of an earlier history never undoes a release of a later one (K763).

A receiver is backed up, and loses its disk together with all its witnesses. After `coflow recover`,
a job releases the coflow. The receiver then returns to the backup. The Read must fail, also after a
further `coflow recover`, and new coflows must then succeed. With --control, it keeps its disk.
"""

from support import asks_for_recovery, run_scenario

HOSTS = range(6)
RECEIVER, SENDER = 0, 5
LOST_HOSTS = range(4)


def check_restore(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    spec, payload = cluster.store_coflow(1, SENDER, SENDER, RECEIVER)
    for host in LOST_HOSTS:
        cluster.stop_host(host)
    cluster.create_backup(RECEIVER)
    for host in LOST_HOSTS:
        cluster.erase_data_directory(host)
        cluster.start_host(host)
    cluster.recover_hosts()
    cluster.get_client(RECEIVER).release(spec)
    cluster.require_repair()
    cluster.stop_host(RECEIVER)
    if not options.control:
        cluster.restore_backup(RECEIVER)
    cluster.start_host(RECEIVER)
    error = cluster.check_flow(RECEIVER, spec, payload)
    print("the Read after the restore:", error)
    if asks_for_recovery(error):
        cluster.restart_host(RECEIVER)
        cluster.recover_hosts("--assume-current")
        error = cluster.check_flow(RECEIVER, spec, payload)
        print("the Read after coflow recover:", error)
    if not error or error.endswith(": delivered"):
        return "the released flow is delivered"
    return cluster.check_new_coflow(2, SENDER, RECEIVER)


run_scenario(check_restore, __doc__)
