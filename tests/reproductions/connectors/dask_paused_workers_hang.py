#!/usr/bin/python3
"""D1: a shuffle of more rows than the workers' memory must end, as it does with P2P.

Two workers with 620 MB each shuffle 2.4 GB in 200 partitions of 12 MB, with uniform keys. Partly
read buckets take a worker above Dask's pause threshold, and only the paused worker's own tasks would
free them. The control's workers have 1,500 MB. `--method p2p` is a comparison. It needs 5 GB of disk.
"""

import os
import time

import support

PARTITION_COUNT = 200
ROWS_PER_INPUT = 150_000
VALUE_COLUMN_COUNT = 8
QUERY_TIMEOUT = 90


def create_partition(seed):
    import numpy
    import pandas

    random = numpy.random.default_rng(seed)
    columns = {
        f"value{index}": random.random(ROWS_PER_INPUT) for index in range(VALUE_COLUMN_COUNT)
    }
    return pandas.DataFrame({"key": random.integers(0, 2**40, ROWS_PER_INPUT)} | columns)


def count_rows(partition):
    import pandas

    return pandas.Series([len(partition)])


def describe_worker(dask_worker):
    import psutil

    return f"{dask_worker.status.name} with {psutil.Process().memory_info().rss >> 20} MiB"


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401

    os.environ["COFLOW_SOCKET"] = support.Cluster(arguments).get_socket_path(0)
    dask_cluster = distributed.LocalCluster(
        n_workers=2,
        threads_per_worker=2,
        memory_limit="1500MB" if arguments.control else "620MB",
        host="127.0.0.1",
        dashboard_address=None,
    )
    client = distributed.Client(dask_cluster)
    meta = create_partition(0)[:0]
    frame = dask.dataframe.from_map(create_partition, range(PARTITION_COUNT), meta=meta)
    shuffled = frame.shuffle("key", shuffle_method=arguments.method)
    start_time = time.monotonic()
    future = client.compute(shuffled.map_partitions(count_rows, meta=(None, "int64")).sum())
    try:
        row_count = future.result(QUERY_TIMEOUT)
    except TimeoutError:
        workers = list(client.run(describe_worker, on_error="ignore").values())
        return False, f"no result after {QUERY_TIMEOUT} s; the workers are {workers}"
    except distributed.KilledWorker as error:
        return False, f"KilledWorker: {str(error)[:130]}"
    expected_count, duration = PARTITION_COUNT * ROWS_PER_INPUT, time.monotonic() - start_time
    return row_count == expected_count, f"{row_count} of {expected_count} rows in {duration:.0f} s"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
