#!/usr/bin/python3
"""D1, D5: on an adaptive Dask cluster without any fault, a shuffle must deliver each row once.

The rows get a random key, as in a random permutation of a data set. The task that consumes the
first output takes 15 s, so the other workers become idle, and `adapt` retires them during the
shuffle. The control has a fixed number of workers. `--method p2p` is a comparison.
"""

import os
import time

import support

INPUT_COUNT = 12
OUTPUT_COUNT = 24
ROWS_PER_INPUT = 20_000
WORKER_COUNT = 3
SLOW_TASK_SECONDS = 15


def load_partition(input_index):
    import numpy
    import pandas

    time.sleep(1)
    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    computation_id = int.from_bytes(os.urandom(7))
    return pandas.DataFrame({"row_id": row_ids, "key": keys, "computation_id": computation_id})


def process_partition(partition, marker_path):
    try:
        os.mkdir(marker_path)
    except FileExistsError:
        return partition
    time.sleep(SLOW_TASK_SECONDS)
    return partition


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401

    os.environ["COFLOW_SOCKET"] = support.Cluster(arguments).get_socket_path(0)
    dask_cluster = distributed.LocalCluster(
        n_workers=WORKER_COUNT, threads_per_worker=1, host="127.0.0.1", dashboard_address=None
    )
    client = distributed.Client(dask_cluster)
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    shuffled = frame.shuffle("key", npartitions=OUTPUT_COUNT, shuffle_method=arguments.method)
    marker_path = str(arguments.directory / "slow-task-started")
    future = client.compute(
        shuffled.map_partitions(process_partition, marker_path, meta=frame._meta)
    )
    if not arguments.control:
        time.sleep(3)
        dask_cluster.adapt(minimum=1, maximum=WORKER_COUNT)
    result = future.result(150)

    expected_count = INPUT_COUNT * ROWS_PER_INPUT
    missing_count = expected_count - result.row_id.nunique()
    duplicate_count = int(result.row_id.duplicated().sum())
    computation_counts = result.groupby(result.row_id // ROWS_PER_INPUT).computation_id.nunique()
    mixed_count = int((computation_counts > 1).sum())
    return not (missing_count or duplicate_count or mixed_count), (
        f"of {expected_count} rows, {missing_count} are missing and {duplicate_count} duplicated; "
        f"{mixed_count} of {INPUT_COUNT} inputs have rows of two computations"
    )


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
