#!/usr/bin/python3
"""K2117: after a merge and `set_index`, a transform has false divisions, so a join loses rows.

There is no fault. With --query assign, the transform is assigned to its input. With --control, the
result of `set_index` is persisted first.
"""

import support

ROW_COUNT = 2000


def add_arguments(parser):
    parser.add_argument("--query", choices=["join", "assign"], default="join")
    parser.add_argument("--method", default="coflow")


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    ids = numpy.arange(ROW_COUNT)
    times = numpy.random.default_rng(1).permutation(ROW_COUNT)
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        events, prices, rates = (
            dask.dataframe.from_pandas(pandas.DataFrame(columns), 4)
            for columns in (
                {"id": ids, "key": ids % 7, "time": times},
                {"id": ids, "price": ids * 1.0},
                {"rate": ids * 2.0},
            )
        )
        frame = events.merge(prices, on="id").set_index("time")
        frame = frame.persist() if arguments.control else frame
        totals = frame.groupby("key").price.transform("sum")
        try:
            if arguments.query == "assign":
                rows = frame.assign(total=totals).compute()
            else:
                rows = totals.to_frame().join(rates, how="inner").compute()
        except AssertionError as error:
            return False, f"the query has raised {error!r}"
    return sorted(rows.index) == list(ids), f"the result has {len(rows)} of {ROW_COUNT} rows"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
