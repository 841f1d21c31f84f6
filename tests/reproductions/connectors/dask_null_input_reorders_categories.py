#!/usr/bin/python3
"""D1: a shuffle must not change the order of an ordered categorical.

One file has the levels low < high, and a later one low < medium < high. A third has one row whose
level is null, in an unordered categorical without categories. The maximum level of each other key
is computed after a shuffle, and must be "high". The control lacks the third file. An error would
keep the promise. `--method` selects another shuffle as a comparison.
"""

import support

KEY_COUNT = 100


def compute_max_levels(partition):
    return partition.dropna().sort_values("level").groupby("key")["level"].last().astype(str)


def check_promise(arguments):
    import dask.dataframe
    import pandas

    import coflow.dask  # noqa: F401 (it adds the shuffle method)

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    for index, levels in enumerate([["low", "high"], ["low", "medium", "high"]]):
        rows = [(key, level) for key in range(KEY_COUNT) for level in levels]
        dtype = pandas.CategoricalDtype(levels, ordered=True)
        frame = pandas.DataFrame(rows, columns=["key", "level"]).astype({"level": dtype})
        frame.to_pickle(arguments.directory / f"{index}.pickle")
    if not arguments.control:
        frame = pandas.DataFrame({"key": [KEY_COUNT], "level": pandas.Categorical([None])})
        frame.to_pickle(arguments.directory / "2.pickle")
    paths = sorted(map(str, arguments.directory.glob("*.pickle")))
    frame = dask.dataframe.from_map(pandas.read_pickle, paths)
    shuffled = frame.shuffle("key", npartitions=8, shuffle_method=arguments.method)
    query = shuffled.map_partitions(compute_max_levels, meta=("level", "str"))
    try:
        counts = dask_cluster.client.compute(query).result(60).value_counts().to_dict()
    except (TypeError, ValueError, RuntimeError) as error:
        return not arguments.control, f"the computation raised {error!r}"
    return counts == {"high": KEY_COUNT}, f"the maximum levels of the keys are {counts}"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p", "tasks"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
