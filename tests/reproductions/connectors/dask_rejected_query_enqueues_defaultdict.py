#!/usr/bin/python3
"""docs/dask.md#failures: `Queue.put` and `Variable.set` raise DataLossError for a rejected query.

As dask_rejected_query_enqueues_list, but the futures are in another container than a plain list,
tuple, set or dict, and the consumer calls `gather`. In the control, the first client computes all
outputs in one query.
"""

import collections
import contextlib
import time
import types

import support
from dask_rejected_query_enqueues_mixed_rows import INPUT_COUNT, ROW_COUNT, assign_random_keys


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
    shared_futures = producer.compute(outputs)
    missing_counts = {}
    for value_type in dict, collections.defaultdict, collections.OrderedDict, types.SimpleNamespace:
        with contextlib.suppress(coflow.DataLossError):
            distributed.Queue("rows", producer).put(value_type(parts=shared_futures))
            value = distributed.Queue("rows", cluster.client).get()
            parts = value["parts"] if isinstance(value, dict) else value.parts
            for future in parts:
                future.bind_client(cluster.client)
            rows = pandas.concat(cluster.client.gather(parts))
            missing_counts[value_type.__name__] = ROW_COUNT - rows.row_id.nunique()
    return not any(missing_counts.values()), f"missing rows, of {ROW_COUNT}: {missing_counts}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
