#!/usr/bin/python3
"""O15, S3, S9, S10: a backup whose witnesses were all replaced since is taken as up to date.

Host 0 is backed up while it is stopped. The other hosts are then replaced by the documented
procedure: add, drain with exit status 0, stop, remove and reload. An earlier flow is released, new
flows are acknowledged, and host 0 is restored from the backup. Every cluster file is correct.

The other hosts are paused for the first 4 s after the restore. With two hosts and --no-pause there
is no other fault, and the result depends on a race between host 0's first sync and the other host's
first response. With --control, no host is replaced.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario

RECEIVER = 0


def replace_host(cluster, old_host, new_host):
    hosts = [*cluster.processes, new_host]
    for host in list(cluster.processes):
        cluster.reload_host(host, hosts)
    cluster.write_cluster_file(new_host, hosts)
    cluster.start_host(new_host)
    require_condition(cluster.wait_for_repair(), f"host {new_host} did not become ready")
    result = cluster.run_command(old_host, "drain", "--timeout", "60s")
    require_condition(result.returncode == 0, f"drain of host {old_host}: {result.stdout}")
    cluster.stop_host(old_host)
    for host in list(cluster.processes):
        cluster.reload_host(host, list(cluster.processes))


def check_restored_backup(cluster, options):
    cluster.start_hosts(range(options.host_count))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    released = cluster.store_coflow(1, RECEIVER, 1, RECEIVER)
    cluster.stop_host(RECEIVER)
    shutil.copytree(cluster.get_path(RECEIVER, "data"), cluster.get_path(RECEIVER, "backup"))
    cluster.start_host(RECEIVER)
    require_condition(cluster.wait_for_repair(), "the receiver did not catch up")

    if not options.control:
        for host in range(1, options.host_count):
            replace_host(cluster, host, host + options.host_count - 1)
    cluster.get_client(RECEIVER).release(released[0])
    sender = max(cluster.processes)
    stored = [cluster.store_coflow(index + 2, sender, sender, RECEIVER) for index in range(5)]
    time.sleep(3)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    print("held_copies before the restore:", cluster.get_nonzero_gauges(("held_copies",)))

    cluster.stop_host(RECEIVER)
    cluster.erase_data_directory(RECEIVER)
    shutil.copytree(cluster.get_path(RECEIVER, "backup"), cluster.get_path(RECEIVER, "data"))
    paused_processes = [] if options.no_pause else list(cluster.processes.values())
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    cluster.start_host(RECEIVER)
    time.sleep(4)
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(3)
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(45))
    print("held_copies, flows_lost:", cluster.get_nonzero_gauges(("held_copies", "flows_lost")))

    violations = []
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        violations.append(
            f"{len(errors)} of {len(stored)} acknowledged flows are unreadable " f"({errors[0]})"
        )
    if cluster.check_flow(RECEIVER, *released) is None:
        violations.append("the released flow is delivered again")
    return "; ".join(violations)


def add_options(parser):
    parser.add_argument("--host-count", type=int, default=2, help="the number of hosts")
    parser.add_argument("--no-pause", action="store_true", help="do not pause the other hosts")


run_scenario(check_restored_backup, __doc__, add_options=add_options)
