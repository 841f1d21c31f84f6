#!/usr/bin/python3
"""K2061: a group-by's `shift` takes the previous row by index label, not in the input's order.

The frame is read from four CSV files, so each partition's labels start at 0. There is no fault.
With --query apply (K2062), the frame is combined with a group-by's `apply` that keeps its rows.
The control of `shift` has unique, sorted labels, and that of `apply` uses `transform`.
"""

import support

PARTITION_COUNT = 4
PARTITION_ROW_COUNT = 30


def add_arguments(parser):
    parser.add_argument("--query", choices=["shift", "apply"], default="shift")
    parser.add_argument("--method", default="coflow")


def add_result(frame, query, **options):
    groups = frame.groupby("key", group_keys=False).value
    if query == "shift":
        return frame.assign(result=groups.shift(**options))
    means = getattr(groups, query)(lambda values: values * 0 + values.mean(), **options)
    return (frame.value - means).to_frame("result")


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    values = numpy.arange(PARTITION_COUNT * PARTITION_ROW_COUNT)
    events = pandas.DataFrame({"key": values % 7, "value": values * 1.0})
    for index, rows in events.groupby(values // PARTITION_ROW_COUNT):
        rows.to_csv(arguments.directory / f"{index}.csv", index=False)
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        if arguments.control and arguments.query == "apply":
            arguments.query = "transform"
        if arguments.control and arguments.query == "shift":
            frame = dask.dataframe.from_pandas(events, PARTITION_COUNT)
        else:
            frame = dask.dataframe.read_csv(str(arguments.directory / "*.csv"))
        try:
            actual = add_result(frame, arguments.query, meta=("value", "float64")).compute()
        except ValueError as error:
            return True, f"the query has raised {error!r}"
    actual_rows, expected_rows = (
        rows.fillna(-1).round(6).to_numpy().tolist()
        for rows in (actual, add_result(events, arguments.query))
    )
    wrong_count = sum(row not in expected_rows for row in actual_rows)
    message = f"{wrong_count} of {len(actual)} rows are not among the {len(events)} of pandas"
    return sorted(actual_rows) == sorted(expected_rows), message


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
