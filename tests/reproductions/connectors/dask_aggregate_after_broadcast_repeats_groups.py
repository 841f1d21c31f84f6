#!/usr/bin/python3
"""D1, D2: a group-by after a left join has the groups and the sums that pandas gives.

Sales of 20 partitions are left-joined with products of 2, so Dask chooses a broadcast join. The
products are themselves a merge on "category", by which the result is then grouped. There is no
fault, and no option besides `configure_shuffles`. In the control the method is P2P.
"""

import contextlib

import support

CATEGORY_COUNT = 5
PRODUCT_COUNT = 40
SALE_COUNT = 400


def sum_amounts(sales, products, categories):
    catalog = products.merge(categories, on="category")
    joined = sales.merge(catalog, on="product", how="left")
    return joined.groupby("category").agg({"amount": "sum"})


def check_promise(arguments):
    import coflow.dask
    import dask.dataframe
    import numpy
    import pandas

    amounts, product_ids = numpy.arange(SALE_COUNT), numpy.arange(PRODUCT_COUNT)
    tables = [
        pandas.DataFrame({"product": amounts % PRODUCT_COUNT, "amount": amounts}),
        pandas.DataFrame({"product": product_ids, "category": product_ids % CATEGORY_COUNT}),
        pandas.DataFrame({"category": range(CATEGORY_COUNT), "tax": range(CATEGORY_COUNT)}),
    ]
    scope = contextlib.nullcontext() if arguments.control else coflow.dask.configure_shuffles()
    with support.DaskCluster(support.Cluster(arguments)).client, scope:
        frames = [
            dask.dataframe.from_pandas(table, npartitions=partition_count)
            for table, partition_count in zip(tables, (20, 2, 2))
        ]
        actual = sum_amounts(*frames).compute().sort_index()
    expected = sum_amounts(*tables)
    return actual.equals(expected), (
        f"pandas has {len(expected)} groups, the first with the sum {expected.amount.iloc[0]}; "
        f"Dask has {len(actual)}, the first with {actual.amount.iloc[0]}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
