#!/usr/bin/python3
"""D1: a categorical column of read_csv must shuffle as it does with P2P.

In one of four CSV files, the column has only missing values. In the control, every file has values.
"""

import support


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask  # noqa: F401

    client = support.DaskCluster(support.Cluster(arguments)).client
    for file_index in range(4):
        has_values = arguments.control or file_index != 2
        lines = [
            f"{row * 4 + file_index},{f'c{row % 3}' if has_values else ''}" for row in range(60)
        ]
        (arguments.directory / f"{file_index}.csv").write_text("\n".join(["id,coupon", *lines, ""]))
    frame = dask.dataframe.read_csv(f"{arguments.directory}/*.csv", dtype={"coupon": "category"})

    def compute_rows(method):
        result = client.compute(frame.set_index("id", shuffle_method=method)).result(60)
        return result.astype(object)

    expected = compute_rows("p2p")
    try:
        is_equal = compute_rows("coflow").equals(expected)
    except Exception as error:
        return False, f"P2P returned {len(expected)} rows, and coflow raised {error!r}"
    return is_equal, f"the rows {'equal' if is_equal else 'differ from'} those of P2P"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
