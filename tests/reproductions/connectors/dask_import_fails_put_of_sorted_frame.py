#!/usr/bin/python3
"""`import coflow.dask` makes `Queue.put` and `Variable.set` fail for some lazy frames (K900).

The check builds the value's graph on the client's event loop. For `set_index`, `sort_values` and
`repartition(partition_size=...)` that calls `compute`, which raises RuntimeError there. No frame
uses coflow's shuffle. The control does not import coflow.dask.
"""

import importlib

import support

ROW_COUNT = 100


def check_promise(arguments):
    import dask.dataframe
    import distributed

    if not arguments.control:
        importlib.import_module("coflow.dask")
    cluster = support.DaskCluster(support.Cluster(arguments))
    columns = {"key": [index * 37 % ROW_COUNT for index in range(ROW_COUNT)]}
    frame = dask.dataframe.from_dict(columns | {"row_id": range(ROW_COUNT)}, npartitions=4)
    frames = {
        "set_index": frame.set_index("key"),
        "sort_values": frame.sort_values("key"),
        "repartition": frame.repartition(partition_size="1kB"),
    }
    violations = []
    for name, value in frames.items():
        for method in (
            distributed.Queue(name, cluster.client).put,
            distributed.Variable(name, cluster.client).set,
        ):
            try:
                method(value)
            except RuntimeError:
                violations.append(f"{method.__qualname__} raised RuntimeError after {name}")
    return not violations, "; ".join(violations) or "both behave as in Dask"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
