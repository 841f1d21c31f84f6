#!/usr/bin/python3
"""K2114: a column of `frame[columns] - groups[columns].transform("mean")` has only nulls.

There is no fault. With --control, the difference is persisted before the column is selected.
"""

import support

ROW_COUNT = 120
COLUMNS = ["price", "size"]


def add_arguments(parser):
    parser.add_argument("--method", default="coflow")


def subtract_means(frame):
    return frame[COLUMNS] - frame.groupby("key")[COLUMNS].transform("mean")


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    values = numpy.arange(ROW_COUNT)
    events = pandas.DataFrame({"key": values % 7, "price": values * 1.0, "size": values * 2.0})
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        try:
            differences = subtract_means(dask.dataframe.from_pandas(events, 4))
            actual = (differences.persist() if arguments.control else differences).price.compute()
        except TypeError as error:
            return True, f"the query has raised {error!r}"
    value_count = actual.notna().to_numpy().sum()
    message = f"the column has the shape {actual.shape} and {value_count} values of {ROW_COUNT}"
    return actual.equals(subtract_means(events).price), message


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
