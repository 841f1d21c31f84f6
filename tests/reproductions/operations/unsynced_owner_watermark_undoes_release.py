#!/usr/bin/python3
"""S9, O5, O15: with two hosts, one crash during the documented restore undoes a release.

A flow is released, and its record expires. The receiver's disk is replaced, and the gauges return
to 0, although the receiver stores its own watermark only 5 s later. The other host is then restored
from a backup, and the receiver is killed and started meanwhile. It adopts the backup's manifest and
delivers the released flow. With --control, the receiver is not killed. With --delay 10, the restore
starts that many seconds after the gauges were 0, and the release survives the same faults.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario, wait_until

SENDER, RECEIVER = 0, 1


def add_options(parser):
    parser.add_argument("--delay", type=float, default=0)
    parser.add_argument("--host-count", type=int, default=2)
    parser.add_argument("--retry-period", default="10s")


def require_zero_gauges(cluster):
    require_condition(cluster.wait_for_repair(), f"the gauges are {cluster.get_nonzero_gauges()}")


def check_release(cluster, options):
    cluster.settings = f'retry_period = "{options.retry_period}"'
    cluster.start_hosts(range(options.host_count))
    require_zero_gauges(cluster)
    # Without an unreleased coflow, the witness set's erased_version would cover the release.
    cluster.store_coflow(1, SENDER, SENDER, RECEIVER, timeout=3)
    fact_count = cluster.get_metrics(RECEIVER)["own_facts"]
    spec, payload = cluster.store_coflow(2, SENDER, SENDER, RECEIVER, timeout=3)
    time.sleep(1)

    data_path, backup_path = cluster.get_path(SENDER, "data"), cluster.get_path(SENDER, "backup")
    cluster.stop_host(SENDER)
    shutil.copytree(data_path, backup_path)
    cluster.start_host(SENDER)
    require_zero_gauges(cluster)

    cluster.get_client(RECEIVER).release(spec)
    require_condition(
        wait_until(lambda: cluster.get_metrics(RECEIVER)["own_facts"] == fact_count, 90, 1),
        "the record of the release has not expired",
    )
    time.sleep(2)

    cluster.stop_host(RECEIVER)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(RECEIVER)
    require_zero_gauges(cluster)
    time.sleep(options.delay)

    cluster.stop_host(SENDER)
    cluster.erase_data_directory(SENDER)
    shutil.copytree(backup_path, data_path)
    if not options.control:
        cluster.stop_host(RECEIVER, signal.SIGKILL)
        cluster.start_host(RECEIVER)
    cluster.start_host(SENDER)
    require_zero_gauges(cluster)
    if cluster.read_flow(RECEIVER, spec, payload, allow_unknown_status=False) is None:
        return "Read delivers the released flow again"
    return None


run_scenario(check_release, __doc__, add_options=add_options)
