#!/usr/bin/python3
"""docs/dask.md#failures: the futures of earlier queries stay usable if a later one is rejected.

The rows get a random key. A client has computed half of the shuffle's partitions, and is computing
the other half. A second client then submits all partitions, and cancels that query at once. The
first client's running query fails with DataLossError. The control omits the second client's query.
"""

import time

import support

INPUT_COUNT = 4
ROW_COUNT = 60_000


def assign_random_keys(partition, pause_path):
    import numpy

    support.wait_until(lambda: not pause_path.exists())
    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    cluster = support.DaskCluster(support.Cluster(arguments))
    client, pause_path = cluster.client, arguments.directory / "pause"
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys, pause_path)
    outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
    finished_futures = client.compute(outputs[::2])
    client.gather(finished_futures)
    pause_path.touch()
    running_futures = client.compute(outputs[1::2])
    time.sleep(1)
    if not arguments.control:
        with distributed.Client(cluster.address, set_as_default=False) as other_client:
            futures = other_client.compute(outputs)
            time.sleep(1)
            other_client.cancel(futures)
    time.sleep(1)
    pause_path.unlink()
    try:
        client.gather(running_futures)
    except coflow.DataLossError as error:
        return False, f"the query that reuses no result raised {error!r}"
    return True, "the running query has its results"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
