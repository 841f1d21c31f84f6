#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs when computed again, finished futures get new results.

There is no fault. The input has a column with the time of its loading. One query of the shuffled
frame uses a scattered table, and is persisted; the client then drops the table. A second query of
the same frame is persisted. The first result must stay readable. In the control, the column is
constant. `--method p2p` is a comparison.
"""

import time

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 1000


def load_partition(input_index, has_time):
    import pandas

    row_ids = range(input_index * ROWS_PER_INPUT, (input_index + 1) * ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "load_time": time.time() if has_time else 0.0})


def add_prices(partition, prices):
    return partition.assign(price=prices[partition.row_id % len(prices)])


def check_promise(arguments):
    import dask.dataframe
    import distributed
    import numpy

    import coflow.dask  # noqa: F401

    client = support.DaskCluster(support.Cluster(arguments)).client
    meta = load_partition(0, False)[:0]
    frame = dask.dataframe.from_map(
        load_partition, range(INPUT_COUNT), args=[not arguments.control], meta=meta
    )
    shuffled = frame.shuffle("row_id", shuffle_method=arguments.method)
    prices = client.scatter(numpy.arange(10.0))
    priced = shuffled.map_partitions(add_prices, prices, meta=meta.assign(price=0.0)).persist()
    distributed.wait(priced)
    prices.release()
    row_count = len(client.compute(priced).result(60))
    distributed.wait(shuffled.map_partitions(lambda rows: rows.head(), meta=meta).persist(), 60)
    time.sleep(2)
    statuses = [future.status for future in distributed.futures_of(priced)]
    try:
        new_row_count = len(client.compute(priced).result(30))
    except BaseException as error:
        return False, f"the first result had {row_count} rows; now it is {statuses}: {error!r}"
    return new_row_count == row_count, f"the first result has {new_row_count} of {row_count} rows"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
