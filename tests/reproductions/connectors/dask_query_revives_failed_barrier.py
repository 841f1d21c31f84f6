#!/usr/bin/python3
"""D5: after a worker crashes, `itertuples` must not mix rows of two computations of the input.

The rows get a random key. The client reads a third of a persisted shuffle. The worker that holds the
first partition is killed, and the client continues once the barrier has raised `DataLossError` for
the lost partitions. It then computes the whole frame. The control kills no worker.
An error would keep the promise.
"""

import itertools

import support

INPUT_COUNT = 12
ROWS_PER_INPUT = 10_000


def load_partition(input_index):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "key": keys})


def count_wrong_rows(row_ids):
    distinct_count = len(set(row_ids))
    return INPUT_COUNT * ROWS_PER_INPUT - distinct_count, len(row_ids) - distinct_count


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    persisted = frame.shuffle("key", shuffle_method="coflow").persist()
    futures = distributed.futures_of(persisted)
    distributed.wait(futures, 60)
    (holders,) = dask_cluster.client.who_has(futures[:1]).values()
    expected_count = INPUT_COUNT * ROWS_PER_INPUT
    rows = persisted.itertuples()
    row_ids = [row.row_id for row in itertools.islice(rows, expected_count // 3)]
    if not arguments.control:
        dask_cluster.workers[dask_cluster.get_worker_names()[holders[0]]].kill()
        support.wait_until(lambda: futures[0].status == "error")
    try:
        row_ids += [row.row_id for row in rows]
        later_row_ids = list(persisted.compute().row_id)
    except coflow.CoflowError as error:
        return not arguments.control, f"the iteration raised {error!r}"
    counts = [count_wrong_rows(row_ids), count_wrong_rows(later_row_ids)]
    return counts == [(0, 0)] * 2, (
        f"missing and duplicated of {expected_count} rows: {counts[0]} in the iteration, "
        f"and {counts[1]} in a later query"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
