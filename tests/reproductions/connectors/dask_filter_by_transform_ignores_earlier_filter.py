#!/usr/bin/python3
"""K2112: a filter by a group-by's `transform` uses the rows that an earlier filter has removed.

The query selects each key's largest value among the valid rows. There is no fault. With --control,
the valid rows are persisted first.
"""

import support

ROW_COUNT = 120


def add_arguments(parser):
    parser.add_argument("--method", default="coflow")


def select_maxima(frame, persists=False):
    valid = frame[frame.is_valid]
    valid = valid.persist() if persists else valid
    return valid[valid.value == valid.groupby("key").value.transform("max")]


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    values = numpy.arange(ROW_COUNT)
    events = pandas.DataFrame({"key": values % 7, "value": values, "is_valid": values % 2 == 0})
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        try:
            frame = dask.dataframe.from_pandas(events, 4)
            actual = sorted(select_maxima(frame, arguments.control).compute().value)
        except TypeError as error:
            return True, f"the query has raised {error!r}"
    expected = sorted(select_maxima(events).value)
    return actual == expected, f"the maxima are {actual}, and those of pandas {expected}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
