#!/usr/bin/python3
"""B4, S3, O6: a new host with the id of a removed one loses its flows at a plain restart.

Host 5 is drained and removed. Host 0 is stopped while the others free host 5's facts, after
copy_retention (3 s here, to avoid a wait of 1 h). A new host 5 is added with an empty directory, and
receives flows. Host 0 starts again, and then host 5 restarts. No disk fails.

With --restore, host 0 keeps running, and is instead restored from a backup that precedes the removal.
With --control, the new host has id 6.
"""

import shutil
import time

from support import require_condition, run_scenario

REMAINING_HOSTS = [0, 1, 2, 3, 4]
WITNESS, SENDER, REMOVED_HOST = 0, 3, 5


def check_id_reuse(cluster, options):
    cluster.start_hosts([*REMAINING_HOSTS, REMOVED_HOST])
    for _ in range(2):
        require_condition(cluster.wait_for_repair(), "the gauges are not 0 after a start")
        cluster.stop_host(REMOVED_HOST)
        cluster.start_host(REMOVED_HOST)
    spec, _ = cluster.store_coflow(100, SENDER, SENDER, REMOVED_HOST, timeout=2)
    cluster.get_client(REMOVED_HOST).release(spec)
    time.sleep(8)  # The facts of the released coflow are erased after retry_period.
    if options.restore:
        cluster.stop_host(WITNESS)
        shutil.copytree(cluster.get_path(WITNESS, "data"), cluster.get_path(WITNESS, "backup"))
        cluster.start_host(WITNESS)
    drained = cluster.run_command(REMOVED_HOST, "drain", "--timeout", "20s")
    require_condition(drained.returncode == 0, f"drain: {drained.stdout}")
    cluster.stop_host(REMOVED_HOST)
    cluster.erase_data_directory(REMOVED_HOST)
    for host in REMAINING_HOSTS:
        cluster.reload_host(host, REMAINING_HOSTS)
    if not options.restore:
        cluster.stop_host(WITNESS)
    time.sleep(5)

    new_host = REMOVED_HOST + options.control
    hosts = [*REMAINING_HOSTS, new_host]
    for host in hosts:
        cluster.write_cluster_file(host, hosts)
    for host in cluster.processes:
        cluster.reload_host(host)
    cluster.start_host(new_host)
    stored = [cluster.store_coflow(index + 1, SENDER, SENDER, new_host) for index in range(3)]
    time.sleep(1)
    if options.restore:
        cluster.stop_host(WITNESS)
        cluster.erase_data_directory(WITNESS)
        cluster.get_path(WITNESS, "backup").rename(cluster.get_path(WITNESS, "data"))
    cluster.start_host(WITNESS)
    time.sleep(4)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 before the restart")
    require_condition(
        not any(cluster.check_flow(new_host, *flow) for flow in stored),
        "the flows are not readable before the restart",
    )
    cluster.stop_host(new_host)
    cluster.start_host(new_host)
    time.sleep(4)
    errors = [error for flow in stored if (error := cluster.check_flow(new_host, *flow))]
    print(
        "nonzero gauges:",
        cluster.get_nonzero_gauges(
            ("unrepaired_flows", "lagging_witnesses", "catching_up", "flows_lost", "held_copies")
        ),
    )
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(
    check_id_reuse,
    __doc__,
    settings='copy_retention = "3s"\nretry_period = "2s"',
    add_options=lambda parser: parser.add_argument("--restore", action="store_true"),
)
