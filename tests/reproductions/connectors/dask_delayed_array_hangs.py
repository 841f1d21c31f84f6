#!/usr/bin/python3
"""D1: a delayed function gets the array of a merged frame, or the computation raises an error.

The query is `dask.delayed(len)(merged.to_dask_array())`, as for `delayed(model.fit)(features)`.
There is no fault. The control uses the method "tasks".
"""

import support

KEY_COUNT = 40
ROW_COUNT = 400
TIMEOUT_SECONDS = 40


def inspect_scheduler(dask_scheduler):
    """Returns the keys of the barriers, and the number of transitions so far."""
    keys = [str(key) for key in dask_scheduler.tasks if "coflow-barrier" in str(key)]
    return keys, dask_scheduler.transition_counter


def check_promise(arguments):
    import coflow.dask  # noqa: F401 (it adds the method)
    import dask.dataframe
    import numpy
    import pandas

    amounts = numpy.arange(ROW_COUNT)
    with support.DaskCluster(support.Cluster(arguments)).client as client:
        sales, products = (
            dask.dataframe.from_pandas(pandas.DataFrame(columns), npartitions=4)
            for columns in (
                {"product": amounts % KEY_COUNT, "amount": amounts},
                {"product": range(KEY_COUNT), "price": 1},
            )
        )
        method = "tasks" if arguments.control else "coflow"
        merged = sales.merge(products, on="product", shuffle_method=method)
        future = client.compute(dask.delayed(len)(merged.to_dask_array()))
        try:
            row_count = future.result(TIMEOUT_SECONDS)
        except TimeoutError:
            keys, transition_count = client.run_on_scheduler(inspect_scheduler)
            return False, (
                f"the query has not ended after {TIMEOUT_SECONDS} s and {transition_count} "
                f"transitions; the barriers are {keys}"
            )
        except coflow.CoflowError as error:
            return True, f"the query raised {error!r}"
    return row_count == ROW_COUNT, f"the array has {row_count} of {ROW_COUNT} rows"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
