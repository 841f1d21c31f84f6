#!/usr/bin/python3
"""D1: a query has the same rows as with P2P.

A large frame is merged with a small one, for which Dask chooses a broadcast join, and then with a
large one on the same key. There is no fault, and no merge has an option. In the control the first
frame is merged with two large ones. Dask loses the same rows if no method is configured.
"""

import support

EVENT_COUNT = 1_000
USER_COUNT = 100


def compute_event_ids(is_control):
    import dask.dataframe
    import numpy

    def create_frame(column, row_count, partition_count):
        values = numpy.arange(row_count)
        columns = {"user": values % USER_COUNT, column: values}
        return dask.dataframe.from_dict(columns, npartitions=partition_count)

    events = create_frame("event_id", EVENT_COUNT, 32)
    regions = create_frame("region", USER_COUNT, 20 if is_control else 2)
    profiles = create_frame("age", USER_COUNT, 20)
    return sorted(events.merge(regions, on="user").merge(profiles, on="user").compute().event_id)


def check_promise(arguments):
    import coflow.dask
    import dask

    with support.DaskCluster(support.Cluster(arguments)).client:
        with dask.config.set({"dataframe.shuffle.method": "p2p"}):
            expected = compute_event_ids(arguments.control)
        with coflow.dask.configure_shuffles():
            actual = compute_event_ids(arguments.control)
    if expected != list(range(EVENT_COUNT)):
        raise RuntimeError(f"P2P returned {len(expected)} of {EVENT_COUNT} rows")
    return actual == expected, f"the result has {len(actual)} rows, and with P2P {len(expected)}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
