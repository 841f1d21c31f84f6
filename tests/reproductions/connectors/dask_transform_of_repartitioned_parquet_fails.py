#!/usr/bin/python3
"""K2119: a group-by's `transform` fails after `read_parquet`, `repartition` and `set_index`.

The query uses three of eight columns. There is no fault. With --control, it does not repartition.
"""

import traceback

import support

ROW_COUNT = 2000


def add_arguments(parser):
    parser.add_argument("--method", default="coflow")


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    ids = numpy.arange(ROW_COUNT)
    columns = {"time": numpy.random.default_rng(1).permutation(ids), "key": ids % 7, "value": ids}
    events = pandas.DataFrame(columns | {f"unused{index}": ids for index in range(5)})
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        dask.dataframe.from_pandas(events, 8).to_parquet(arguments.directory / "events")
        frame = dask.dataframe.read_parquet(arguments.directory / "events")
        frame = frame if arguments.control else frame.repartition(npartitions=6)
        try:
            totals = frame.set_index("time").groupby("key").value.transform("sum").compute()
        except AssertionError as error:
            traceback.print_exc()
            return False, f"the query has raised {error!r}"
    expected = events.set_index("time").groupby("key").value.transform("sum")
    return totals.to_dict() == expected.to_dict(), f"the result has {len(totals)} rows"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
