#!/usr/bin/python3
"""D1: a group-by transform of a merged frame stays aligned with that frame, as under P2P.

Two frames are merged on two keys. The queries subtract each group's sum from a column, and assign
that sum as a new column. There is no fault. The control uses the method "p2p".
"""

import support

ROW_COUNT = 200
KEYS = ["store", "product"]


def compute_sums(frame):
    return frame.groupby(KEYS).amount.transform("sum")


QUERIES = {
    "subtract": lambda frame: frame.amount - compute_sums(frame),
    "assign": lambda frame: frame.assign(total=compute_sums(frame)).total,
}


def check_promise(arguments):
    import warnings

    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    warnings.simplefilter("ignore")  # The transform has no `meta`.
    amounts = numpy.arange(ROW_COUNT)
    sales = pandas.DataFrame({"store": amounts % 13, "product": amounts % 4, "amount": amounts})
    prices = sales[KEYS].drop_duplicates().assign(price=1)
    dask.config.set({"dataframe.shuffle.method": "p2p" if arguments.control else "coflow"})
    failures = {}
    with support.DaskCluster(support.Cluster(arguments)).client:
        left, right = (dask.dataframe.from_pandas(table, 4) for table in (sales, prices))
        for name, query in QUERIES.items():
            expected = query(sales.merge(prices, on=KEYS))
            try:
                result = query(left.merge(right, on=KEYS)).compute()
            except ValueError as error:
                failures[name] = repr(error)
                continue
            if sorted(result) != sorted(expected):
                failures[name] = f"{len(result)} rows differ from the {len(expected)} of pandas"
    return not failures, f"the failed queries are {failures}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
