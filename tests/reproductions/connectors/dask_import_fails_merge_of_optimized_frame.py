#!/usr/bin/python3
"""D1: a frame that `optimize` has returned can be merged on the key of its shuffle.

The first two queries use P2P, so the only trigger is `import coflow.dask`. The third uses the
method "coflow". There is no fault. The control omits the import, and uses P2P for all three.
"""

import support

KEY_COUNT = 40
ROW_COUNT = 400


def run_queries(method):
    """Returns the number of rows of each query, or the first line of its error."""
    import dask.dataframe
    import numpy
    import pandas

    amounts = numpy.arange(ROW_COUNT)
    sales, products = (
        dask.dataframe.from_pandas(pandas.DataFrame(columns), npartitions=4)
        for columns in (
            {"product": amounts % KEY_COUNT, "amount": amounts},
            {"product": range(KEY_COUNT), "price": 1},
        )
    )
    inputs = {
        "default merge": sales.merge(products, on="product"),
        "default shuffle": sales.shuffle("product"),
        f"{method} shuffle": sales.shuffle("product", shuffle_method=method),
    }
    results = {}
    for name, frame in inputs.items():
        try:
            results[name] = len(frame.optimize().merge(products, on="product").compute())
        except AttributeError as error:
            results[name] = str(error).splitlines()[0]
    return results


def check_promise(arguments):
    if not arguments.control:
        import coflow.dask  # noqa: F401 (it adds the method)

    with support.DaskCluster(support.Cluster(arguments)).client:
        results = run_queries("p2p" if arguments.control else "coflow")
    holds = set(results.values()) == {ROW_COUNT}
    return holds, f"each merge must have {ROW_COUNT} rows, and the results are {results}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
