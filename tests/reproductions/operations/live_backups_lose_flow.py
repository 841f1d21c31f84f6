#!/usr/bin/python3
"""B4, O5, O15: the documented restore of two backups loses a flow that arrived while `tar` ran.

`tar` archives the data directory of the running sender, and then that of the running receiver. A flow
completes after the second `tar` has listed the directory, and before it reads the log. The receiver
and the sender are restored in turn, each synced and started, and the gauges are 0 after each.
With --control, the flow completes after the second `tar` has ended, so neither backup knows it.
"""

import subprocess
import time

from support import require_condition, run_scenario

HOSTS = range(5)
LEAD, SENDER, RECEIVER = 0, 1, 2
FLOW_BYTES = 1_100_000


def add_options(parser):
    parser.add_argument("--delay", type=float, default=0, help="seconds before each gauge check")


def start_backup(cluster, host):
    command = ["tar", "--sort=name", "-C", cluster.get_path(host, ""), "-cf", "-", "data"]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def restore_backup(cluster, host, archive, delay):
    cluster.stop_host(host)
    cluster.erase_data_directory(host)
    subprocess.run(["tar", "-C", cluster.get_path(host, ""), "-xf", "-"], input=archive, check=True)
    subprocess.run(["sync", *cluster.get_path(host, "data").iterdir()], check=True)
    cluster.start_host(host)
    time.sleep(delay)
    require_condition(cluster.wait_for_repair(), f"the gauges are not 0 after host {host}'s start")


def check_restore(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, LEAD, SENDER, RECEIVER, FLOW_BYTES)
    sender_archive = start_backup(cluster, SENDER).communicate()[0]
    backup = start_backup(cluster, RECEIVER)
    # The full pipe stops `tar` in the first blob.
    receiver_archive = backup.stdout.read(-1 if options.control else 65536)
    spec, payload = cluster.store_coflow(2, LEAD, SENDER, RECEIVER, FLOW_BYTES)
    receiver_archive += backup.stdout.read()
    print("the exit status of tar:", backup.wait())
    restore_backup(cluster, RECEIVER, receiver_archive, options.delay)
    restore_backup(cluster, SENDER, sender_archive, options.delay)
    if error := cluster.check_flow(RECEIVER, spec, payload):
        return f"an acknowledged flow is lost: {error}"
    return None


run_scenario(check_restore, __doc__, add_options=add_options)
