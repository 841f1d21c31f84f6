#!/usr/bin/python3
"""S9, B3, O15: with two hosts, one restored backup and two restarts undo a release.

The receiver's disk is never lost. It stops within 5 s of receiving and releasing a flow, so its
stored watermark is older than the manifest. It returns after retry_period, and erases the record of
the release at once. It restarts again while the other host is restored from a snapshot, adopts the
snapshot's manifest, and delivers the released flow. With --control, 10 s pass before that restore.

With --four-hosts, one further witness is down from before the release until the restore, and the
other is down during the receiver's last start. The read quorum then has two stale replicas.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario, wait_until

SENDER, RECEIVER, STALE_WITNESS, CURRENT_WITNESS = range(4)
SETTINGS = 'retry_period = "10s"'
DOWNTIME_SECONDS = 15  # Above the sum of retry_period and the coflow's timeout.
WATERMARK_DELAY_SECONDS = 10  # Above kWatermarkSaveInterval.


def add_options(parser):
    parser.add_argument("--four-hosts", action="store_true")


def require_zero_gauges(cluster):
    require_condition(cluster.wait_for_repair(), f"the gauges are {cluster.get_nonzero_gauges()}")


def check_release(cluster, options):
    cluster.start_hosts(range(4 if options.four_hosts else 2))
    require_zero_gauges(cluster)
    # Without an unreleased coflow, the witness set's erased_version would cover the release.
    cluster.store_coflow(1, SENDER, SENDER, RECEIVER, timeout=3)
    fact_count = cluster.get_metrics(RECEIVER)["own_facts"]
    spec, payload = cluster.store_coflow(2, SENDER, SENDER, RECEIVER, timeout=3)
    time.sleep(1)

    data_path, backup_path = cluster.get_path(SENDER, "data"), cluster.get_path(SENDER, "backup")
    cluster.processes[SENDER].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(data_path, backup_path)
    cluster.processes[SENDER].send_signal(signal.SIGCONT)

    if options.four_hosts:
        cluster.stop_host(STALE_WITNESS)
    cluster.get_client(RECEIVER).release(spec)
    cluster.stop_host(RECEIVER)
    time.sleep(DOWNTIME_SECONDS)
    cluster.start_host(RECEIVER)
    if not options.four_hosts:
        require_zero_gauges(cluster)
    require_condition(
        wait_until(lambda: cluster.get_metrics(RECEIVER)["own_facts"] == fact_count, 30),
        "the record of the release has not expired",
    )
    if options.control:
        time.sleep(WATERMARK_DELAY_SECONDS)

    cluster.stop_host(SENDER)
    cluster.erase_data_directory(SENDER)
    shutil.copytree(backup_path, data_path)
    cluster.stop_host(RECEIVER)
    if options.four_hosts:
        cluster.stop_host(CURRENT_WITNESS)
        cluster.start_host(STALE_WITNESS)
    cluster.start_host(RECEIVER)
    cluster.start_host(SENDER)
    require_condition(
        wait_until(lambda: cluster.get_metrics(RECEIVER)["catching_up"] == 0, 30),
        "the receiver has not caught up",
    )
    if options.four_hosts:
        cluster.start_host(CURRENT_WITNESS)
    require_zero_gauges(cluster)
    if cluster.read_flow(RECEIVER, spec, payload, allow_unknown_status=False) is None:
        return "Read delivers the released flow again"
    return None


run_scenario(check_release, __doc__, SETTINGS, add_options)
