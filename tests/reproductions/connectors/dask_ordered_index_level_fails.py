#!/usr/bin/python3
"""D1: if the inputs' ordered categories differ, every output must have their union.

Each input has the sorted integer categories of its own rows, in a level of a MultiIndex. In the
control, the same values are a column.
"""

import support


def check_promise(arguments):
    import dask.dataframe
    import pandas

    import coflow.dask  # noqa: F401

    client = support.DaskCluster(support.Cluster(arguments)).client
    index_names = ["store"] if arguments.control else ["store", "size"]

    def build_partition(index):
        rows = range(40 * index, 40 * index + 40)
        sizes = pandas.Categorical([index + row % 3 for row in rows], ordered=True)
        partition = pandas.DataFrame({"id": rows, "store": index, "size": sizes})
        return partition.set_index(index_names)

    frame = dask.dataframe.from_map(build_partition, range(4))

    def compute_rows(method):
        futures = client.compute(frame.shuffle("id", shuffle_method=method).to_delayed())
        return [future.result(60).reset_index().values.tolist() for future in futures]

    expected = compute_rows("p2p")
    try:
        is_equal = compute_rows("coflow") == expected
    except TypeError as error:
        return False, f"P2P returned {sum(map(len, expected))} rows, and coflow raised {error!r}"
    return is_equal, f"the rows {'equal' if is_equal else 'differ from'} those of P2P"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
