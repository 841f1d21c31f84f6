#!/usr/bin/python3
"""D1: a categorical column of integers must shuffle as it does with P2P.

One of four Parquet files has a null in an integer column, so `astype("category")` gives that
partition categories of floats. In the control, no file has a null.
"""

import support


def check_promise(arguments):
    import dask.dataframe
    import pyarrow
    import pyarrow.parquet

    import coflow.dask  # noqa: F401

    client = support.DaskCluster(support.Cluster(arguments)).client
    for file_index in range(4):
        store_ids = [row % 3 for row in range(60)]
        if file_index == 2 and not arguments.control:
            store_ids[7] = None
        table = pyarrow.table({"id": range(file_index, 240, 4), "store_id": store_ids})
        pyarrow.parquet.write_table(table, arguments.directory / f"{file_index}.parquet")
    frame = dask.dataframe.read_parquet(f"{arguments.directory}/*.parquet")
    frame = frame.astype({"store_id": "category"})

    def compute_rows(method):
        shuffled = frame.shuffle("id", shuffle_method=method).persist()
        return client.compute(shuffled.astype({"store_id": float})).result(60)

    expected = compute_rows("p2p")
    try:
        is_equal = compute_rows("coflow").equals(expected)
    except Exception as error:
        return False, f"P2P returned {len(expected)} rows, and coflow raised {error!r}"
    return is_equal, f"the rows {'equal' if is_equal else 'differ from'} those of P2P"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
