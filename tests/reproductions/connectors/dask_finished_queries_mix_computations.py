#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs for a later query, each query has its own rows.

The rows get a random key. The client computes each half of the shuffle's partitions in a query of
its own, keeps the futures, and then computes all partitions. The control computes both halves in
one query. An error would keep the promise.
"""

import support

INPUT_COUNT = 6
ROW_COUNT = 60_000


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    client = support.DaskCluster(support.Cluster(arguments)).client
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys)
    outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
    futures = []
    for query in [outputs] if arguments.control else [outputs[::2], outputs[1::2]]:
        futures += client.compute(query)
        client.gather(futures)
    try:
        partitions = dask.compute(*outputs)
    except coflow.CoflowError as error:
        return not arguments.control, f"the computation raised {error!r}"
    missing_count = ROW_COUNT - len({row_id for rows in partitions for row_id in rows.row_id})
    return missing_count == 0, f"of {ROW_COUNT} rows, {missing_count} are missing"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
