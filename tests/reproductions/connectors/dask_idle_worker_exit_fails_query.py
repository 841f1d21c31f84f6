#!/usr/bin/python3
"""docs/dask.md#failures: if an input differs for a later query, each query has its own rows.

The input has a column with the time of its loading. Two partitions are persisted and counted.
While a query of a third partition loads its input, a worker that has never run a task is
retired, as on an adaptive cluster. Nothing is lost, so the query must succeed and the persisted
rows must stay as they are. In the control, the worker stays. `--method p2p` is a comparison.
"""

import time

import support

INPUT_COUNT = 4
ROWS_PER_INPUT = 1000


def load_partition(input_index, directory):
    import pandas

    (directory / "loading").touch()
    support.wait_until(lambda: not (directory / "blocked").exists())
    row_ids = range(input_index * ROWS_PER_INPUT, (input_index + 1) * ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "load_time": time.time()})


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    directory = arguments.directory
    dask_cluster = support.DaskCluster(support.Cluster(arguments), worker_hosts=(0, 1))
    client = dask_cluster.client
    frame = dask.dataframe.from_map(
        load_partition, range(INPUT_COUNT), args=[directory], meta=load_partition(0, directory)[:0]
    )
    shuffled = frame.shuffle("row_id", shuffle_method=arguments.method)
    persisted = shuffled.partitions[:2].persist()
    if not arguments.without_count:
        print("persisted rows:", len(persisted))
    futures = client.futures_of(persisted)
    first_partitions = client.gather(futures)

    (directory / "loading").unlink()
    (directory / "blocked").touch()
    later_futures = client.futures_of(shuffled.partitions[3].persist())
    support.wait_until((directory / "loading").exists)
    dask_cluster.start_worker("idle", 2)
    client.wait_for_workers(3, timeout=40)
    if not arguments.control:
        names = dask_cluster.get_worker_names()
        client.retire_workers([address for address in names if names[address] == "idle"])
        support.wait_until(lambda: len(dask_cluster.get_worker_names()) == 2)
    (directory / "blocked").unlink()
    try:
        client.gather(later_futures)
    except coflow.CoflowError as error:
        return False, f"the later query raised {error!r}"
    time.sleep(1)
    pairs = zip(first_partitions, client.gather(futures))
    changed_count = sum(not first.equals(second) for first, second in pairs)
    return changed_count == 0, f"{changed_count} persisted partitions have changed"


def add_arguments(parser):
    parser.add_argument("--method", default="coflow", choices=["coflow", "p2p"])
    parser.add_argument("--without-count", action="store_true", help="omit the `len` query")


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, add_arguments=add_arguments)
