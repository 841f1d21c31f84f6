#!/usr/bin/python3
"""B4, S3, O15: the restore of one host's backup erases the flows of another that reuses an id.

Host 2 of three is drained and declared removed. The disks of hosts 0 and 1 are then replaced in turn.
A new host 2 is added with an empty directory, and receives flows. Host 0 is restored from a backup that
precedes the removal. Host 2 logs that another daemon has run with its id, and is restarted, as
docs/operations.md advises. Each step starts with all gauges at 0. With --control, the new host has id 3.
"""

import shutil
import time

from support import require_condition, run_scenario

REMAINING_HOSTS = [0, 1]
RESTORED_HOST, SENDER, REMOVED_HOST = 0, 1, 2


def check_id_reuse(cluster, options):
    def wait_for_gauges():
        time.sleep(1)
        require_condition(cluster.wait_for_repair(), "the gauges are not 0 after 60 s")

    cluster.start_hosts([*REMAINING_HOSTS, REMOVED_HOST])
    for _ in range(4):
        wait_for_gauges()
        cluster.stop_host(REMOVED_HOST)
        cluster.start_host(REMOVED_HOST)
    spec, _ = cluster.store_coflow(100, SENDER, SENDER, REMOVED_HOST, timeout=2)
    cluster.get_client(REMOVED_HOST).release(spec)
    time.sleep(8)  # The facts of the released coflow are erased after retry_period.
    cluster.stop_host(RESTORED_HOST)
    backup_path = cluster.get_path(RESTORED_HOST, "backup")
    shutil.copytree(cluster.get_path(RESTORED_HOST, "data"), backup_path)
    cluster.start_host(RESTORED_HOST)
    wait_for_gauges()

    drained = cluster.run_command(REMOVED_HOST, "drain", "--timeout", "20s")
    require_condition(drained.returncode == 0, f"drain: {drained.stdout}")
    cluster.stop_host(REMOVED_HOST)
    cluster.erase_data_directory(REMOVED_HOST)
    declaration = f"{cluster.settings}\nremoved_host_ids = [{REMOVED_HOST}]"
    for host in REMAINING_HOSTS:
        cluster.write_cluster_file(host, REMAINING_HOSTS, declaration)
        cluster.reload_host(host)
    for host in REMAINING_HOSTS:
        wait_for_gauges()
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
        cluster.start_host(host)
    wait_for_gauges()

    new_host = REMOVED_HOST + options.control
    hosts = [*REMAINING_HOSTS, new_host]
    for host in hosts:
        cluster.write_cluster_file(host, hosts, declaration if options.control else None)
    for host in REMAINING_HOSTS:
        cluster.reload_host(host)
    cluster.start_host(new_host)
    stored = [cluster.store_coflow(index + 1, SENDER, SENDER, new_host) for index in range(3)]
    wait_for_gauges()

    cluster.stop_host(RESTORED_HOST)
    cluster.erase_data_directory(RESTORED_HOST)
    backup_path.rename(cluster.get_path(RESTORED_HOST, "data"))
    cluster.start_host(RESTORED_HOST)
    time.sleep(4)
    print("Read before the restart:", cluster.check_flow(new_host, *stored[0]) or "delivered")
    cluster.stop_host(new_host)
    cluster.start_host(new_host)
    time.sleep(6)
    errors = [error for flow in stored if (error := cluster.check_flow(new_host, *flow))]
    names = ("unrepaired_flows", "lagging_witnesses", "catching_up", "flows_lost", "held_copies")
    print("nonzero gauges:", cluster.get_nonzero_gauges(names))
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_id_reuse, __doc__, settings='retry_period = "2s"')
