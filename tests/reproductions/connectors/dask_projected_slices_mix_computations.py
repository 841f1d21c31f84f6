#!/usr/bin/python3
"""D5: after a worker crashes, a result must not mix rows of two computations of the input.

The rows get a random key. One query splits the shuffled frame by `partitions[...]`, and selects
fewer columns in the first part than in the second. A worker is killed when the first part has been
consumed. The control kills none. An error would keep the promise.
"""

import time

import support

INPUT_COUNT = 12
OUTPUT_COUNT = 24
ROWS_PER_INPUT = 20_000


def load_partition(input_index):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "key": keys, "label": 1})


def process_partition(partition):
    time.sleep(1)
    return partition


def compute_slices(dask_cluster, shuffled, is_control):
    import dask.dataframe
    import distributed

    client = dask_cluster.client
    first_part = shuffled.partitions[: OUTPUT_COUNT // 2][["row_id"]].repartition(npartitions=1)
    second_part = shuffled.partitions[OUTPUT_COUNT // 2 :]
    second_part = second_part.map_partitions(process_partition, meta=shuffled._meta)
    futures = distributed.futures_of(dask.dataframe.concat([first_part, second_part]).persist())
    distributed.wait(futures[0], 60)
    time.sleep(1.5)
    (holders,) = client.who_has(futures[:1]).values()
    names = dask_cluster.get_worker_names()
    if all(future.done() for future in futures):
        raise RuntimeError("the query ended before the kill")
    if not is_control:
        dask_cluster.workers[names[min(set(names) - set(holders))]].kill()
    distributed.wait(futures, 90)
    return [row_id for partition in client.gather(futures) for row_id in partition.row_id]


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    dask_cluster = support.DaskCluster(support.Cluster(arguments), thread_count=1)
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    shuffled = frame.shuffle("key", npartitions=OUTPUT_COUNT, shuffle_method="coflow")
    try:
        row_ids = compute_slices(dask_cluster, shuffled, arguments.control)
    except coflow.CoflowError as error:
        return not arguments.control, f"the computation raised {error!r}"
    expected_count, distinct_count = INPUT_COUNT * ROWS_PER_INPUT, len(set(row_ids))
    missing_count, duplicate_count = expected_count - distinct_count, len(row_ids) - distinct_count
    return not (missing_count or duplicate_count), (
        f"of {expected_count} rows, {missing_count} are missing and {duplicate_count} duplicated"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
