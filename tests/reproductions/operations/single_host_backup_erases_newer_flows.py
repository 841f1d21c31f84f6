#!/usr/bin/python3
"""A backup from a cluster of one host, restored after hosts were added, erases all newer flows.

Host 0 runs alone and is backed up while stopped. Hosts are added by a reload; none is removed. An
earlier flow is released and new ones are acknowledged. All daemons are killed, as by a power loss,
and host 0 is restored and starts 3 s before the others. O15, S3 and S9 promise that it catches up.
With --no-outage, the other hosts keep running (use --host-count 2). With --control, the backup is
taken after the hosts were added.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario


def add_options(parser):
    parser.add_argument("--host-count", type=int, default=4)
    parser.add_argument("--no-outage", action="store_true")


def back_up_host(cluster):
    cluster.stop_host(0)
    shutil.copytree(cluster.get_path(0, "data"), cluster.get_path(0, "backup"))
    cluster.start_host(0)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the backup")


def check_restore(cluster, options):
    hosts = range(options.host_count)
    cluster.start_hosts([0])
    released = cluster.store_coflow(1, 0, 0, 0)
    if not options.control:
        back_up_host(cluster)
    cluster.reload_host(0, hosts)
    for host in hosts[1:]:
        cluster.write_cluster_file(host, hosts)
        cluster.start_host(host)
    time.sleep(2)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after hosts were added")
    if options.control:
        back_up_host(cluster)
    cluster.get_client(0).release(released[0])
    stored = [cluster.store_coflow(coflow_id, 1, 1, 0) for coflow_id in range(2, 5)]
    time.sleep(2)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 before the restore")

    stopped_hosts = [0] if options.no_outage else list(hosts)
    for host in stopped_hosts:
        cluster.stop_host(host, signal.SIGKILL)
    cluster.erase_data_directory(0)
    shutil.copytree(cluster.get_path(0, "backup"), cluster.get_path(0, "data"))
    cluster.start_host(0)
    time.sleep(3)
    for host in stopped_hosts[1:]:
        cluster.start_host(host)
    time.sleep(6)
    cluster.wait_for_repair(15)
    print(
        "nonzero gauges:",
        cluster.get_nonzero_gauges(
            ("unrepaired_flows", "lagging_witnesses", "catching_up", "flows_lost", "held_copies")
        ),
    )
    errors = [error for flow in stored if (error := cluster.check_flow(0, *flow))]
    violations = []
    if errors:
        violations.append(
            f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
        )
    if cluster.check_flow(0, *released) is None:
        violations.append("the released flow is delivered again")
    return "; ".join(violations)


if __name__ == "__main__":
    run_scenario(check_restore, __doc__, "allow_single_copy = true", add_options=add_options)
