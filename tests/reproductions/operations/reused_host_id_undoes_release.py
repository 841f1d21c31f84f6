#!/usr/bin/python3
"""S9, O15: the restore of one host's backup undoes a release on another host that reuses an id.

Host 0 is backed up while it has the second copy of a flow of host 2. The job releases the flow. Host 2 is
drained and declared removed, and the disks of hosts 0 and 1 are replaced in turn. A new host 2 is added with
an empty directory. Host 0 is restored from the backup, and host 2 is restarted. Each step starts with all
gauges at 0. With --control, the disks are not replaced.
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
    spec, payload = cluster.store_coflow(100, SENDER, RESTORED_HOST, REMOVED_HOST, timeout=2)
    time.sleep(2)
    cluster.stop_host(RESTORED_HOST)
    backup_path = cluster.get_path(RESTORED_HOST, "backup")
    shutil.copytree(cluster.get_path(RESTORED_HOST, "data"), backup_path)
    cluster.start_host(RESTORED_HOST)
    wait_for_gauges()
    cluster.get_client(REMOVED_HOST).release(spec)
    time.sleep(8)  # The facts of the released coflow are erased after retry_period.

    drained = cluster.run_command(REMOVED_HOST, "drain", "--timeout", "20s")
    require_condition(drained.returncode == 0, f"drain: {drained.stdout}")
    cluster.stop_host(REMOVED_HOST)
    cluster.erase_data_directory(REMOVED_HOST)
    declaration = f"{cluster.settings}\nremoved_host_ids = [{REMOVED_HOST}]"
    for host in REMAINING_HOSTS:
        cluster.write_cluster_file(host, REMAINING_HOSTS, declaration)
        cluster.reload_host(host)
    for host in [] if options.control else REMAINING_HOSTS:
        wait_for_gauges()
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
        cluster.start_host(host)
    wait_for_gauges()

    hosts = [*REMAINING_HOSTS, REMOVED_HOST]
    for host in hosts:
        cluster.write_cluster_file(host, hosts)
    for host in REMAINING_HOSTS:
        cluster.reload_host(host)
    cluster.start_host(REMOVED_HOST)
    wait_for_gauges()

    cluster.stop_host(RESTORED_HOST)
    cluster.erase_data_directory(RESTORED_HOST)
    backup_path.rename(cluster.get_path(RESTORED_HOST, "data"))
    cluster.start_host(RESTORED_HOST)
    time.sleep(4)
    cluster.stop_host(REMOVED_HOST)
    cluster.start_host(REMOVED_HOST)
    time.sleep(6)
    error = cluster.read_flow(REMOVED_HOST, spec, payload, allow_unknown_status=False)
    print("Read of the released flow:", error or "delivered")
    return None if error else "a flow was delivered after its Release had returned"


run_scenario(check_id_reuse, __doc__, settings='retry_period = "2s"')
