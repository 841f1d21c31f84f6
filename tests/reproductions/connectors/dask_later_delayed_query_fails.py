#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs for a later query, each query has its own rows.

There is no fault. The input has a column with the time of its loading. One `dask.delayed` function
summarizes one partition after another, and the client keeps the future of the first summary. Every
query must succeed, and the first result must stay as it is. In the control, the column is constant.
`--method p2p` is a comparison.
"""

import time

import support

INPUT_COUNT = 4
ROWS_PER_INPUT = 1000


def load_partition(input_index, has_time):
    import pandas

    row_ids = range(input_index * ROWS_PER_INPUT, (input_index + 1) * ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "load_time": time.time() if has_time else 0.0})


def summarize_partition(partition):
    return len(partition), float(partition.load_time.max())


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    client = support.DaskCluster(support.Cluster(arguments)).client
    frame = dask.dataframe.from_map(
        load_partition,
        range(INPUT_COUNT),
        args=[not arguments.control],
        meta=load_partition(0, False)[:0],
    )
    partitions = frame.shuffle("row_id", shuffle_method=arguments.method).to_delayed()
    summaries = list(map(dask.delayed(summarize_partition), partitions))
    first_future = client.compute(summaries[0])
    first_result = first_future.result(60)
    for index in range(1, INPUT_COUNT):
        try:
            client.compute(summaries[index]).result(60)
        except coflow.CoflowError as error:
            return False, f"the query of partition {index} raised {error!r}"
        if (result := first_future.result(60)) != first_result:
            print(f"query {index} changed the first result from {first_result} to {result}")
        time.sleep(0.5)
    return first_future.result(60) == first_result, "every query succeeded"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
