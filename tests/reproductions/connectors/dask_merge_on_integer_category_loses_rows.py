#!/usr/bin/python3
"""D1: a query has the same rows as with P2P.

Two frames are merged on an integer key, which one has converted with `astype("category")`. There
is no fault. The control omits the conversion.
"""

import support

EVENT_COUNT = 1_000
USER_COUNT = 100


def compute_event_ids(is_control):
    import dask.dataframe
    import numpy

    def create_frame(column, row_count):
        values = numpy.arange(row_count)
        columns = {"user": values % USER_COUNT, column: values}
        return dask.dataframe.from_dict(columns, npartitions=4)

    events = create_frame("event_id", EVENT_COUNT)
    if not is_control:
        events = events.astype({"user": "category"})
    return sorted(events.merge(create_frame("age", USER_COUNT), on="user").compute().event_id)


def check_promise(arguments):
    import coflow.dask

    with support.DaskCluster(support.Cluster(arguments)).client:
        expected = compute_event_ids(arguments.control)  # P2P is the default method.
        with coflow.dask.configure_shuffles():
            actual = compute_event_ids(arguments.control)
    if expected != list(range(EVENT_COUNT)):
        raise RuntimeError(f"P2P returned {len(expected)} of {EVENT_COUNT} rows")
    return actual == expected, f"the result has {len(actual)} rows, and with P2P {len(expected)}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
