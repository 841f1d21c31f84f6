#!/usr/bin/python3
"""docs/dask.md#failures: the futures of earlier queries stay usable if a later one is rejected.

No process fails. The rows get a random key. The client keeps the total row count, and then computes
half of the outputs. Two queries of all outputs are rejected, as documented. The finished future of
the row count is then "lost" for good. The control omits the two rejected queries.
"""

import time

import support

INPUT_COUNT = 4
ROW_COUNT = 6000
ROUND_COUNT = 30
TIMEOUT_SECONDS = 10


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def count_rows(partitions):
    return sum(map(len, partitions))


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401

    client = support.DaskCluster(support.Cluster(arguments)).client
    for index in range(ROUND_COUNT):
        frame = dask.dataframe.from_dict({"id": range(ROW_COUNT + index)}, npartitions=INPUT_COUNT)
        frame = frame.map_partitions(assign_random_keys)
        outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
        queries = [[dask.delayed(count_rows)(outputs)], outputs[2:]]
        if not arguments.control:
            queries += [list(map(dask.delayed(len), outputs)), outputs]
        futures = []
        for query in queries:
            futures += client.compute(query)
            distributed.wait(futures[-len(query) :], 30)
        time.sleep(0.1)
        try:
            support.wait_until(lambda: futures[0].status == "finished", TIMEOUT_SECONDS)
        except TimeoutError:
            return False, f"round {index}: the finished future is now {futures[0].status}"
    return True, f"the future stayed finished in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
