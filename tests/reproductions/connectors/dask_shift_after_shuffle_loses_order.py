#!/usr/bin/python3
"""D1: a group-by's `shift` after a sort and a shuffle follows the sorted order, as under P2P.

The query finds each user's previous event: `sort_values("time").shuffle(["user"])`, and then
`groupby(["user"]).time.shift()`. There is no fault. The control uses the method "p2p".
"""

import support

ROW_COUNT = 200


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    times = numpy.random.default_rng(1).permutation(ROW_COUNT)
    events = pandas.DataFrame({"user": numpy.arange(ROW_COUNT) % 13, "time": times})
    expected = events.sort_values("time").groupby(["user"]).time.shift().sort_index()
    dask.config.set({"dataframe.shuffle.method": "p2p" if arguments.control else "coflow"})
    with support.DaskCluster(support.Cluster(arguments)).client:
        frame = dask.dataframe.from_pandas(events, 4).sort_values("time").shuffle(["user"])
        result = frame.groupby(["user"]).time.shift(meta=("time", float)).compute().sort_index()
    wrong_count = (result.fillna(-1) != expected.fillna(-1)).sum()
    return wrong_count == 0, f"{wrong_count} of {ROW_COUNT} rows differ from those of pandas"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
