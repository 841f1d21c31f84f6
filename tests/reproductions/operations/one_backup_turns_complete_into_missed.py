#!/usr/bin/python3
"""B5, S11, O15: with two hosts, one restored backup makes a complete coflow missed.

The lead's disk is never lost. It stops within 5 s of opening and completing a bulk coflow, so its
stored watermark precedes the coflow's first fact. It returns after retry_period, and erases the
success. It restarts again while the other host is restored from a snapshot of the running coflow,
and decides again. With --control, 10 s pass before that restore.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario, wait_until

WITNESS, LEAD = HOSTS = range(2)
SETTINGS = 'retry_period = "10s"'
DOWNTIME_SECONDS = 16  # Above the sum of retry_period and the coflow's timeout.
WATERMARK_DELAY_SECONDS = 10  # Above kWatermarkSaveInterval.


def require_zero_gauges(cluster):
    require_condition(cluster.wait_for_repair(), f"the gauges are {cluster.get_nonzero_gauges()}")


def check_status(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_zero_gauges(cluster)
    # Without an unreleased coflow, the witness set's erased_version would cover the erasure.
    cluster.store_coflow(1, WITNESS, WITNESS, LEAD, timeout=3)
    fact_count = cluster.get_metrics(LEAD)["own_facts"]
    client = cluster.get_client(LEAD)
    flows = [coflow.ExpectedFlow(0, LEAD, WITNESS)]
    spec = client.create_spec(2, flows, timeout=3)
    client.open(spec, flows)

    data_path, backup_path = cluster.get_path(WITNESS, "data"), cluster.get_path(WITNESS, "backup")
    cluster.processes[WITNESS].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(data_path, backup_path)
    cluster.processes[WITNESS].send_signal(signal.SIGCONT)

    cluster.get_client(WITNESS).send(spec, 0, b"data", LEAD).wait(10)
    require_condition(client.wait(spec).status == "complete", "the coflow did not complete")
    client.release(spec)
    cluster.stop_host(LEAD)
    time.sleep(DOWNTIME_SECONDS)
    cluster.start_host(LEAD)
    require_zero_gauges(cluster)
    start_time = time.monotonic()
    require_condition(
        wait_until(lambda: cluster.get_metrics(LEAD)["own_facts"] == fact_count, 30),
        "the coflow's facts have not expired",
    )
    print(f"the facts were erased {time.monotonic() - start_time:.1f} s after the catch-up")
    if options.control:
        time.sleep(WATERMARK_DELAY_SECONDS)

    cluster.stop_host(WITNESS)
    cluster.erase_data_directory(WITNESS)
    shutil.copytree(backup_path, data_path)
    cluster.stop_host(LEAD)
    cluster.start_host(LEAD)
    cluster.start_host(WITNESS)
    require_zero_gauges(cluster)
    try:
        status = cluster.get_client(LEAD).wait(spec).status
    except coflow.OutcomeUnknownError:
        return None
    return None if status == "complete" else f"the complete coflow is now {status}"


run_scenario(check_status, __doc__, SETTINGS)
