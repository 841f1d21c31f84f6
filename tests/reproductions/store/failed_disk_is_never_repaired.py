#!/usr/bin/python3
"""O4, O5, S4, S5: the copies on a failed disk must be rebuilt, although its daemon keeps running.

Host 1 holds the second copies of a complete coflow. Its file system then shuts down, as XFS does
when its device fails: every open fails with EIO. The script waits for 80 s (host_loss_timeout is
30 s, and the scrubber starts a pass every 30 s), and then replaces the receiver's disk.
With --failed-host 0, the receiver's disk fails first and the holder's is replaced later.
--control also kills the daemon when its disk fails, so that the host is silent.
"""

import time
import urllib.error
import urllib.request

import support
from support import KIB, MIB, log_step


def add_arguments(parser):
    parser.add_argument("--file-system", default="xfs", choices=["xfs", "ext4"])
    parser.add_argument("--failed-host", type=int, default=1, help="0: receiver; 1: holder")
    parser.add_argument("--wait-seconds", type=int, default=80)
    parser.add_argument("--idle", action="store_true", help="run no other coflows meanwhile")


def get_health_status(host):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://127.0.0.1:{support.FIRST_PORT + 500 + host}/health").status
    except urllib.error.HTTPError as error:
        return error.code


def run_scenario(context):
    arguments = context.arguments
    failed_host = arguments.failed_host
    cluster = support.Cluster(context, 6)
    disk = cluster.create_disk(failed_host, arguments.file_system, 320 * MIB)
    cluster.start_hosts()
    payloads = [
        support.generate_payload(n, size) for n, size in enumerate([KIB, 200 * KIB, 2 * MIB])
    ]
    spec = cluster.store_flows(1, 0, payloads)
    time.sleep(8)
    cluster.require_health()

    disk.shut_down()
    log_step(f"the file system of host {failed_host} has shut down")
    if arguments.control:
        cluster.kill_host(failed_host)
    deadline = time.monotonic() + arguments.wait_seconds
    rebuilt_count = 0
    while time.monotonic() < deadline and rebuilt_count < len(payloads):
        if not arguments.idle:
            other_spec = cluster.store_flows(2, 5, [b"other"])
            with cluster.connect_client(5) as client:
                client.release(other_spec)
        time.sleep(1)
        rebuilt_count = sum(cluster.get_metrics(host)["copies_rebuilt"] for host in range(2, 6))
    cluster.wait_for_health(5)
    gauges = cluster.get_health_gauges()
    log_step(f"{rebuilt_count} of {len(payloads)} copies rebuilt; gauges of all hosts: {gauges}")
    if failed_host in cluster.daemons and cluster.daemons[failed_host].poll() is None:
        log_step(f"/health of host {failed_host}: {get_health_status(failed_host)}")

    if failed_host in cluster.daemons:
        cluster.kill_host(failed_host)
    cluster.replace_disk(1 - failed_host)
    disk.unmount()
    cluster.start_host(failed_host)  # With an empty directory in place of the failed disk.
    cluster.wait_for_health(15)
    failure = cluster.check_read(0, spec, payloads)
    log_step(f"Read after the loss of the other disk: {failure or 'correct'}")
    if failure is None:
        return []
    return [f"two disk losses {arguments.wait_seconds} s apart, with gauges {gauges}: {failure}"]


support.run_scenario(run_scenario, __doc__, add_arguments)
