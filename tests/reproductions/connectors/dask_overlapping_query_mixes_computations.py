#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs for a later query, each query has its own rows.

The rows get a random key. The client computes half of the shuffle's partitions, keeps their futures,
and then computes all partitions. No process fails. The control drops the first futures before the
second query. An error would keep the promise. `--method p2p` is a comparison.
"""

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 20_000


def load_partition(input_index):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    keys = numpy.random.default_rng().integers(0, 2**40, ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "key": keys})


def count_tasks(dask_scheduler):
    return len(dask_scheduler.tasks)


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    client = support.DaskCluster(support.Cluster(arguments)).client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    outputs = frame.shuffle("key", shuffle_method=arguments.method).to_delayed()
    first_futures = client.compute(outputs[: INPUT_COUNT // 2])
    client.gather(first_futures)
    if arguments.control:
        del first_futures
        support.wait_until(lambda: client.run_on_scheduler(count_tasks) == 0)
    try:
        partitions = dask.compute(*outputs)
    except coflow.CoflowError as error:
        return not arguments.control, f"the computation raised {error!r}"
    row_ids = [row_id for partition in partitions for row_id in partition.row_id]
    expected_count, distinct_count = INPUT_COUNT * ROWS_PER_INPUT, len(set(row_ids))
    missing_count, duplicate_count = expected_count - distinct_count, len(row_ids) - distinct_count
    return not (missing_count or duplicate_count), (
        f"of {expected_count} rows, {missing_count} are missing and {duplicate_count} duplicated"
    )


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
