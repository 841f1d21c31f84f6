#!/usr/bin/python3
"""docs/dask.md#failures: a query that would reuse results with other rows raises DataLossError.

No process fails. The rows get a random key. One client computes half of the outputs, and then the
other half. A second client computes all outputs and puts their futures into a `distributed.Queue`.
That query is rejected only in that client's futures, which it drops. The queue's futures have the
rows of both computations. In the control, the first client computes all outputs in one query.
"""

import time

import support

INPUT_COUNT = 4
ROW_COUNT = 6000


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def check_promise(arguments):
    import dask.dataframe
    import distributed
    import pandas

    import coflow.dask

    cluster = support.DaskCluster(support.Cluster(arguments))
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys).shuffle("key", shuffle_method="coflow")
    outputs, futures = frame.to_delayed(), []
    for query in [outputs] if arguments.control else [outputs[:2], outputs[2:]]:
        futures += cluster.client.compute(query)
        distributed.wait(futures, 60)
        time.sleep(0.5)
    producer = distributed.Client(cluster.address)
    queue = distributed.Queue("rows", producer)
    try:
        list(map(queue.put, producer.compute(outputs)))
        time.sleep(1)
        rows = producer.submit(pandas.concat, queue.get(batch=True)).result(60)
    except coflow.DataLossError:
        return True, "the query raised DataLossError"
    missing_count = ROW_COUNT - rows.row_id.nunique()
    return missing_count == 0, (
        f"of {ROW_COUNT} rows, {missing_count} are missing "
        f"and {rows.row_id.duplicated().sum()} are duplicated"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
