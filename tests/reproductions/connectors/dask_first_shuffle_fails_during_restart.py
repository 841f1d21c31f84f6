#!/usr/bin/python3
"""D5, D6: an attempt of a shuffle ends only after 30 s without a daemon.

The daemon of host 1 is down for 20 s, during the workers' first shuffle. In the control, they have
run another shuffle before the same restart.
"""

import threading
import time

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 10_000


def load_partition(input_index):
    import pandas

    return pandas.DataFrame({"key": range(ROWS_PER_INPUT), "input_index": input_index})


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    cluster = support.Cluster(arguments)
    client = support.DaskCluster(cluster).client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])

    def count_shuffled_rows(column):
        return len(client.compute(frame.shuffle(column, shuffle_method="coflow")).result(100))

    if arguments.control:
        count_shuffled_rows("input_index")
    cluster.daemons[1].terminate()
    cluster.daemons[1].wait()
    threading.Timer(20, cluster.start_daemon, [1]).start()
    start_time = time.monotonic()
    try:
        result = count_shuffled_rows("key")
    except coflow.CoflowError as error:
        result = repr(error)
    elapsed_time = time.monotonic() - start_time
    return result == INPUT_COUNT * ROWS_PER_INPUT, f"{result} after {elapsed_time:.0f} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
