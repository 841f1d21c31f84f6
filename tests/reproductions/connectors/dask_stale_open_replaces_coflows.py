#!/usr/bin/python3
"""D5: a shuffle stalls for an hour if a daemon restarts at the barrier while another is paused.

Daemon 0 is down for 1.5 s, so the barrier repeats `start_transfers`. Daemon 1 is paused for 4 s, so
the calls of `open_coflows` of every attempt wait on its worker, and then run in any order. An earlier
attempt that runs last cancels the coflows that the senders use, and opens others that no sender knows.
The receiver waits for those until `timeout` plus `copy_retention`. The order is a race, so the script
runs up to ROUND_COUNT shuffles. The control restarts daemon 0 without the pause.
"""

import signal
import time

import support

ROUND_COUNT = 5
INPUT_COUNT = 6
ROWS_PER_INPUT = 1000
SHUFFLE_TIMEOUT_SECONDS = 5
RESULT_TIMEOUT_SECONDS = 30


def load_partition(input_index, first_row_id):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT + first_row_id
    return pandas.DataFrame({"row_id": row_ids})


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    cluster = support.Cluster(arguments)
    client = support.DaskCluster(cluster).client
    coflow.dask.configure_shuffles(timeout=SHUFFLE_TIMEOUT_SECONDS)

    def start_shuffle(first_row_id):
        frame = dask.dataframe.from_map(
            load_partition, range(INPUT_COUNT), args=[first_row_id], meta=load_partition(0, 0)[:0]
        )
        return client.compute(frame.shuffle("row_id"))

    start_shuffle(0).result(60)  # Connects every worker to its daemon.
    for round_number in range(1, ROUND_COUNT + 1):
        cluster.daemons[0].terminate()
        cluster.daemons[0].wait(30)
        if not arguments.control:
            cluster.daemons[1].send_signal(signal.SIGSTOP)
        future = start_shuffle(round_number)
        time.sleep(1.5)
        cluster.start_daemon(0)
        time.sleep(2.5)
        cluster.daemons[1].send_signal(signal.SIGCONT)
        try:
            row_count = len(future.result(RESULT_TIMEOUT_SECONDS))
        except TimeoutError:
            with coflow.Client(cluster.get_socket_path(1)) as observer:
                reports = observer.find_coflows(running_only=True)
            return False, (
                f"shuffle {round_number} has no result {RESULT_TIMEOUT_SECONDS} s after every daemon "
                f"was back; host 1 waits for {len(reports)} coflows, which have received "
                f"{sum(report.received_bytes for report in reports)} bytes"
            )
        if row_count != INPUT_COUNT * ROWS_PER_INPUT:
            return False, f"shuffle {round_number} returned {row_count} rows"
    return True, f"all {ROUND_COUNT} shuffles finished"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
