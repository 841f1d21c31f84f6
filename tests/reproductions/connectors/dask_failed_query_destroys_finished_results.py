#!/usr/bin/python3
"""D5, docs/dask.md#failures: only the query that would reuse earlier results raises DataLossError.

The rows get a random key. The client computes half of a shuffle's partitions, and then persists the
whole frame, which raises the documented `DataLossError`. It keeps both, and submits `len` of each
finished future. There is no fault. The control does not persist the whole frame.
"""

import contextlib

import support

INPUT_COUNT = 4
OUTPUT_COUNT = 6
ROWS_PER_INPUT = 500
QUERY_TIMEOUT_SECONDS = 15


def load_partition(input_index):
    import numpy
    import pandas

    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"key": keys, "input_index": input_index})


def describe_future(future):
    return repr(future.exception())[:50] if future.status == "error" else future.status


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401 (it adds the shuffle method)

    client = support.DaskCluster(support.Cluster(arguments)).client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    shuffled = frame.shuffle("key", npartitions=OUTPUT_COUNT, shuffle_method="coflow")
    futures = client.compute(shuffled.to_delayed()[: OUTPUT_COUNT // 2])
    client.gather(futures)
    if not arguments.control:
        persisted = shuffled.persist()
        distributed.wait(persisted, 60)
    row_counts = client.map(len, futures)
    with contextlib.suppress(TimeoutError):
        distributed.wait(row_counts, QUERY_TIMEOUT_SECONDS)
    return all(future.status == "finished" for future in futures + row_counts), (
        f"the partitions are {list(map(describe_future, futures))}, "
        f"and their row counts {list(map(describe_future, row_counts))}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
