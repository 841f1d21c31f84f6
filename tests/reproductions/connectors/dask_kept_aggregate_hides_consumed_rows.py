#!/usr/bin/python3
"""D5: if the client has dropped the future of an output, a changed input must raise DataLossError.

The rows get a random key. The client fetches a shuffle's partitions one at a time, and drops each
future. It also keeps the future of a count of all rows. After a third of the partitions, the worker
that holds the last one is killed. The control computes no count, and gets the documented error.
"""

import time

import support

INPUT_COUNT = 12
ROWS_PER_INPUT = 10_000


def load_partition(input_index):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "key": keys})


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    client = dask_cluster.client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    futures = client.compute(frame.shuffle("key", shuffle_method="coflow").to_delayed())
    count_futures = [] if arguments.control else [client.submit(sum, client.map(len, futures))]
    distributed.wait(futures + count_futures, 60)
    (holders,) = client.who_has(futures[-1:]).values()

    def consume_partitions(count):
        return [row_id for _ in range(count) for row_id in futures.pop(0).result(60).row_id]

    row_ids = consume_partitions(INPUT_COUNT // 3)
    time.sleep(1)
    dask_cluster.workers[dask_cluster.get_worker_names()[holders[0]]].kill()
    time.sleep(5)
    try:
        row_ids += consume_partitions(len(futures))
    except coflow.DataLossError as error:
        return True, f"a future raised {error!r}"
    expected_count, distinct_count = INPUT_COUNT * ROWS_PER_INPUT, len(set(row_ids))
    missing_count, duplicate_count = expected_count - distinct_count, len(row_ids) - distinct_count
    return not (missing_count or duplicate_count), (
        f"of {expected_count} rows, {missing_count} are missing and {duplicate_count} duplicated"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
