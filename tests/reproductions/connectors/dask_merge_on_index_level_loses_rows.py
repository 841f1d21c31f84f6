#!/usr/bin/python3
"""D1: a query has the same rows as with P2P.

The result of a group-by on two keys is merged on one of them. P2P raises an error for that, which
also passes, as do the rows of pandas. The control calls `reset_index` before the merge.
"""

import support


def check_promise(arguments):
    import coflow.dask
    import dask.dataframe
    import numpy

    values = numpy.arange(1_000)
    columns = {"user": values % 100, "day": values % 7, "clicks": values}
    users = dask.dataframe.from_dict({"user": range(100), "age": range(100)}, npartitions=4)
    with support.DaskCluster(support.Cluster(arguments)).client, coflow.dask.configure_shuffles():
        events = dask.dataframe.from_dict(columns, npartitions=4)
        totals = events.groupby(["user", "day"]).sum(split_out=3)
        if arguments.control:
            totals = totals.reset_index()
        expected = len(totals.compute().merge(users.compute(), on="user"))
        try:
            actual = len(totals.merge(users, on="user").compute())
        except ValueError as error:
            return not arguments.control, f"the merge raised {error!r}"
    return actual == expected, f"the result has {actual} rows, and with pandas {expected}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
