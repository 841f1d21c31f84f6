#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs for a later query, each query has its own rows.

The rows get a random key. The client computes half of the shuffle's partitions, submits the other
half, and at once computes all partitions. Both graphs include an array, which makes them large.
The client's check uses another connection, and overtakes the second graph. When the third graph is
ready, every task has started and the client holds it, so the scheduler reports no conflict.
The control waits for the second half. An error would keep the promise.
"""

import support

INPUT_COUNT = 4
ROW_COUNT = 60_000
CHUNK_COUNTS = 1_000, 5_000
ROUND_COUNT = 4


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def count_missing_rows(client, first_row_id, is_control):
    import dask.array
    import dask.dataframe

    row_ids = range(first_row_id, first_row_id + ROW_COUNT)
    frame = dask.dataframe.from_dict({"row_id": row_ids}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys)
    outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
    totals = [dask.array.ones(count, chunks=1).sum().to_delayed().item() for count in CHUNK_COUNTS]
    futures = client.compute(outputs[::2])
    client.gather(futures)
    futures += client.compute([*outputs[1::2], totals[0]])
    if is_control:
        client.gather(futures)
    *partitions, _ = dask.compute(*outputs, totals[1])
    return ROW_COUNT - len({row_id for rows in partitions for row_id in rows.row_id})


def check_promise(arguments):
    import coflow.dask

    client = support.DaskCluster(support.Cluster(arguments)).client
    for index in range(ROUND_COUNT):
        try:
            if missing_count := count_missing_rows(client, index * ROW_COUNT, arguments.control):
                return False, f"round {index}: of {ROW_COUNT} rows, {missing_count} are missing"
        except coflow.DataLossError:
            print(f"round {index} raised DataLossError")
    return True, f"none of {ROUND_COUNT} rounds lost a row"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
