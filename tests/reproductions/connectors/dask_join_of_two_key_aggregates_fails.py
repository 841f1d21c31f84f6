#!/usr/bin/python3
"""D1: a query has the same rows as with P2P.

The results of two group-bys on two keys are joined on their MultiIndex. There is no fault. The
control groups by one key.
"""

import support


def compute_rows(is_control):
    import dask.dataframe
    import numpy

    def create_totals(column):
        values = numpy.arange(1_000)
        columns = {"user": values % 100, "day": values % 7, column: values}
        frame = dask.dataframe.from_dict(columns, npartitions=4)
        return frame.groupby(["user"] if is_control else ["user", "day"])[[column]].sum(split_out=3)

    joined = create_totals("clicks").join(create_totals("sales"), how="inner")
    return sorted(joined.compute().itertuples(name=None))


def check_promise(arguments):
    import coflow.dask

    with support.DaskCluster(support.Cluster(arguments)).client:
        expected = compute_rows(arguments.control)  # P2P is the default method.
        try:
            with coflow.dask.configure_shuffles():
                actual = compute_rows(arguments.control)
        except TypeError as error:
            return False, f"the join raised {error!r}, and with P2P has {len(expected)} rows"
    return actual == expected, f"the result has {len(actual)} rows, and with P2P {len(expected)}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
