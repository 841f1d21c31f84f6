#!/usr/bin/python3
"""D5: after a worker crashes, a lost result is computed again or raises an error.

The rows get a random key. The client computes half of a shuffle's partitions, and then persists the
whole frame, which raises the documented `DataLossError`. It keeps both. A worker with one of the
finished partitions is killed. The control does not persist the whole frame.
"""

import time

import support

INPUT_COUNT = 4
OUTPUT_COUNT = 6
ROWS_PER_INPUT = 500
RECOVERY_TIMEOUT_SECONDS = 30


def load_partition(input_index):
    import numpy
    import pandas

    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"key": keys, "input_index": input_index})


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401 (it adds the shuffle method)

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    client = dask_cluster.client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    shuffled = frame.shuffle("key", npartitions=OUTPUT_COUNT, shuffle_method="coflow")
    futures = client.compute(shuffled.to_delayed()[: OUTPUT_COUNT // 2])
    distributed.wait(futures, 60)
    if not arguments.control:
        persisted = shuffled.persist()
        distributed.wait(persisted, 60)
    ((holder,),) = client.who_has(futures[:1]).values()
    dask_cluster.workers[dask_cluster.get_worker_names()[holder]].kill()
    support.wait_until(lambda: holder not in dask_cluster.get_worker_names())
    time.sleep(1)
    try:
        distributed.wait(futures, RECOVERY_TIMEOUT_SECONDS)
    except TimeoutError:
        task_count = sum(map(len, client.processing().values()))
        return False, (
            f"after {RECOVERY_TIMEOUT_SECONDS} s the futures are "
            f"{[future.status for future in futures]}, and {task_count} tasks are running"
        )
    return True, f"the futures are {[future.status for future in futures]}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
