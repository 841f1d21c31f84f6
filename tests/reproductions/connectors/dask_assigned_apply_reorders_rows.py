#!/usr/bin/python3
"""K2116: assigning a group-by's `apply` reorders the rows, so the next `shift` takes wrong ones.

The frame has a sorted, unique index and known divisions. There is no fault. With --control,
`transform` replaces `apply`.
"""

import support

ROW_COUNT = 120


def add_arguments(parser):
    parser.add_argument("--method", default="coflow")


def add_previous_values(frame, function_name, **options):
    groups = frame.groupby("key", group_keys=False).value
    frame = frame.assign(value=getattr(groups, function_name)(lambda rows: rows.ffill(), **options))
    return frame.assign(previous=frame.groupby("key").value.shift(**options))


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    times = numpy.arange(ROW_COUNT)
    values = numpy.where(times % 5 == 4, numpy.nan, times)
    events = pandas.DataFrame({"time": times, "key": times % 7, "value": values})
    function_name = "transform" if arguments.control else "apply"
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        frame = dask.dataframe.from_pandas(events, 4)
        try:
            actual = add_previous_values(frame, function_name, meta=("value", "float64")).compute()
        except ValueError as error:
            return True, f"the query has raised {error!r}"
    actual_rows, expected_rows = (
        rows.fillna(-1).to_numpy().tolist()
        for rows in (actual, add_previous_values(events, function_name))
    )
    wrong_count = sum(row not in expected_rows for row in actual_rows)
    message = f"{wrong_count} of {len(actual)} rows are not among those of pandas"
    return sorted(actual_rows) == sorted(expected_rows), message


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
