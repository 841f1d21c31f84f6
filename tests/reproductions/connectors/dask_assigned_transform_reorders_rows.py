#!/usr/bin/python3
"""K2113: assigning a group-by's `ffill` reorders the rows, so the next `shift` takes wrong ones.

The frame is read from four CSV files, and so has unknown divisions. There is no fault. With
--query filter, a filter by a `transform` replaces the assignment. With --control, the frame has known
divisions.
"""

import support

PARTITION_COUNT = 4
PARTITION_ROW_COUNT = 30


def add_arguments(parser):
    parser.add_argument("--query", choices=["assign", "filter"], default="assign")
    parser.add_argument("--method", default="coflow")


def add_previous_values(frame, query):
    groups = frame.groupby("key").value
    if query == "assign":
        frame = frame.assign(value=groups.ffill())
    else:
        frame = frame[frame.value > groups.transform("min")]
    return frame.assign(previous=frame.groupby("key").value.shift())


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    times = numpy.arange(PARTITION_COUNT * PARTITION_ROW_COUNT)
    values = numpy.where(times % 5 == 4, numpy.nan, times)
    events = pandas.DataFrame({"time": times, "key": times % 7, "value": values})
    for index, rows in events.groupby(times // PARTITION_ROW_COUNT):
        rows.to_csv(arguments.directory / f"{index}.csv", index=False)
    with support.DaskCluster(support.Cluster(arguments)).client:
        dask.config.set({"dataframe.shuffle.method": arguments.method})
        if arguments.control:
            frame = dask.dataframe.from_pandas(events, PARTITION_COUNT)
        else:
            frame = dask.dataframe.read_csv(str(arguments.directory / "*.csv"))
        try:
            actual = add_previous_values(frame, arguments.query).compute()
        except ValueError as error:
            return True, f"the query has raised {error!r}"
    actual_rows, expected_rows = (
        rows.fillna(-1).to_numpy().tolist()
        for rows in (actual, add_previous_values(events, arguments.query))
    )
    wrong_count = sum(row not in expected_rows for row in actual_rows)
    message = f"{wrong_count} of {len(actual)} rows are not among those of pandas"
    return sorted(actual_rows) == sorted(expected_rows), message


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
