#!/usr/bin/python3
"""D1: a shuffle must not change the order of an ordered categorical.

One Parquet file has the levels low < high, and a later one low < medium < high. The maximum level of
each key is computed after a shuffle, and must be "high". In the control, both files have all three
levels. An error would keep the promise. `--method` selects another shuffle as a comparison.
"""

import support

KEY_COUNT = 100


def compute_max_levels(partition):
    return partition.groupby("key")["level"].max().astype(str)


def check_promise(arguments):
    import dask.dataframe
    import pandas

    import coflow.dask  # noqa: F401 (it adds the shuffle method)

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    all_levels = ["low", "medium", "high"]
    for index, levels in enumerate([["low", "high"], all_levels]):
        rows = [(key, level) for key in range(KEY_COUNT) for level in levels]
        dtype = pandas.CategoricalDtype(all_levels if arguments.control else levels, ordered=True)
        frame = pandas.DataFrame(rows, columns=["key", "level"]).astype({"level": dtype})
        frame.to_parquet(arguments.directory / f"{index}.parquet")
    frame = dask.dataframe.read_parquet(str(arguments.directory / "*.parquet"))
    shuffled = frame.shuffle("key", shuffle_method=arguments.method)
    query = shuffled.map_partitions(compute_max_levels, meta=("level", "str"))
    try:
        counts = dask_cluster.client.compute(query).result(60).value_counts().to_dict()
    except (TypeError, ValueError) as error:
        return not arguments.control, f"the computation raised {error!r}"
    return counts == {"high": KEY_COUNT}, f"the maximum levels of the keys are {counts}"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p", "tasks"])


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
