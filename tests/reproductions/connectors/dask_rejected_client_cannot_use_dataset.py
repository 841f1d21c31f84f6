#!/usr/bin/python3
"""docs/dask.md#failures: the futures of earlier queries stay usable if a later one is rejected.

The rows get a random key. A client computes each half of the shuffle's partitions, and publishes
the first. A second client's query of all partitions is rejected, as documented. Every later task of
that client on the published half then fails too, even after the other half has been dropped.
The control omits the rejected query.
"""

import time

import support

INPUT_COUNT = 4
ROW_COUNT = 60_000


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    cluster = support.DaskCluster(support.Cluster(arguments))
    client, other_client = cluster.client, distributed.Client(cluster.address, set_as_default=False)
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys)
    outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
    halves = []
    for query in outputs[::2], outputs[1::2]:
        halves.append(client.compute(query))
        client.gather(halves)
    client.publish_dataset(half=halves[0])
    if not arguments.control:
        rejected_futures = other_client.compute(outputs)
        print("the query of all partitions:", type(rejected_futures[0].exception(30)))
        del rejected_futures
    del halves[1]
    time.sleep(2)
    try:
        row_counts = other_client.gather(other_client.map(len, other_client.get_dataset("half")))
    except coflow.DataLossError as error:
        return False, f"a task on the results of one query raised {error!r}"
    return True, f"the published partitions have {row_counts} rows"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
