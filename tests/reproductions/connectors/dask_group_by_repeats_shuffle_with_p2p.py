#!/usr/bin/python3
"""D1 and D8: a group-by keeps the partitions of `shuffle(keys, shuffle_method="coflow")`.

Only that operation selects coflow, so the default method stays P2P. One frame has the equal keys
0.0 and -0.0, and one has integers and strings in one column. There is no fault. The control makes
coflow the default method too.
"""

import support

ROW_COUNT = 200
KEYS_BY_NAME = {"zeros": [0.0, -0.0, 1.0, 2.0], "objects": [1, "a", 2, "b"]}


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import pandas

    dask.config.set({"dataframe.convert-string": False})
    if arguments.control:
        dask.config.set({"dataframe.shuffle.method": "coflow"})
    failures = {}
    with support.DaskCluster(support.Cluster(arguments)).client:
        for name, keys in KEYS_BY_NAME.items():
            rows = range(ROW_COUNT)
            table = pandas.DataFrame({"key": [keys[row // 50] for row in rows], "amount": rows})
            frame = dask.dataframe.from_pandas(table, 4).shuffle(["key"], shuffle_method="coflow")
            groups = frame.groupby(["key"], sort=False).amount
            expected_groups = table.groupby(["key"], sort=False).amount
            queries = {
                "median": (groups.median(), expected_groups.median()),
                "sum": (groups.sum(split_out=3), expected_groups.sum()),
            }
            for operation, (query, expected) in queries.items():
                try:
                    result = query.compute()
                except RuntimeError as error:
                    failures[name, operation] = repr(error)
                    continue
                if sorted(result) != sorted(expected):
                    failures[name, operation] = f"{sorted(result)}, not {sorted(expected)}"
    return not failures, f"the failed queries are {failures}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
