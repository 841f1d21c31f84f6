#!/usr/bin/python3
"""D1, D2: `repartition` after a left or a right join keeps every row.

Sales of 20 partitions are joined with products of 2, so Dask chooses a broadcast join. The key is a
column of the sales and the name of the products' index, as after `set_index` or a group-by. There
is no fault, and no option besides `configure_shuffles`. In the control the method is P2P.
"""

import contextlib

import support

PRODUCT_COUNT = 40
SALE_COUNT = 400


def count_joined_rows():
    """Returns the number of rows of each query. Every sale has exactly one in pandas."""
    import dask.dataframe
    import numpy
    import pandas

    amounts = numpy.arange(SALE_COUNT)
    sale_table = pandas.DataFrame({"product": amounts % PRODUCT_COUNT, "amount": amounts})
    product_table = pandas.DataFrame({"product": range(PRODUCT_COUNT), "price": 1})
    sales = dask.dataframe.from_pandas(sale_table, npartitions=20)
    products = dask.dataframe.from_pandas(product_table.set_index("product"), npartitions=2)
    joins = {
        "left": sales.merge(products, on="product", how="left"),
        "right": products.merge(sales, on="product", how="right"),
    }
    return {how: len(join.repartition(npartitions=40).compute()) for how, join in joins.items()}


def check_promise(arguments):
    import coflow.dask

    scope = contextlib.nullcontext() if arguments.control else coflow.dask.configure_shuffles()
    with support.DaskCluster(support.Cluster(arguments)).client, scope:
        row_counts = count_joined_rows()
    holds = set(row_counts.values()) == {SALE_COUNT}
    return holds, f"each join must have {SALE_COUNT} rows, and they have {row_counts}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
