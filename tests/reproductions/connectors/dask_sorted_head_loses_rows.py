#!/usr/bin/python3
"""D1: a query has the same rows as with P2P.

One `dask.compute` requests the first and last 1,000 rows of a sorted frame, and two statistics.
There is no fault. The control requests only the first and the last rows.
"""

import support

INPUT_COUNT = 16
ROWS_PER_INPUT = 500
SELECTED_ROW_COUNT = 1_000


def load_partition(input_index):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    ratings = numpy.random.default_rng(input_index).random(ROWS_PER_INPUT)
    return pandas.DataFrame({"rating": ratings, "price": row_ids % 97, "row_id": row_ids})


def compute_ratings(method, is_control):
    import dask.dataframe

    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    frame = frame.sort_values("rating", shuffle_method=method)
    queries = [select(SELECTED_ROW_COUNT, compute=False) for select in (frame.head, frame.tail)]
    if not is_control:
        queries += [frame.map_partitions(len), frame.price.sum()]
    return [rows.rating.tolist() for rows in dask.compute(*queries)[:2]]


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the shuffle method)

    with support.DaskCluster(support.Cluster(arguments)).client:
        expected = compute_ratings("p2p", arguments.control)
        actual = compute_ratings("coflow", arguments.control)
    return actual == expected, (
        f"head and tail have {list(map(len, actual))} rows, and with P2P {list(map(len, expected))}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
