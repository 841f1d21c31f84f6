#!/usr/bin/python3
"""D1: a shuffle delivers the rows of any picklable dtype.

There is no fault. An input partition has one day's 130,000 records, which are dictionaries of 100
fields and take 410 MB. It is shuffled by day. Each worker has 3 GB of memory, and Dask's nanny kills
one that exceeds it. In the control, each record is a list.
"""

import sys
import time

import support

INPUT_COUNT = 2
ROWS_PER_INPUT = 130_000


def load_partition(day, record_type, row_count):
    import pandas

    record = {f"field{index}": index for index in range(100)}
    column = pandas.Series([record_type(record) for _ in range(row_count)], dtype=object)
    return pandas.DataFrame({"day": day, "record": column})


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask  # noqa: F401

    dask.config.set({"dataframe.convert-string": False})
    cluster = support.Cluster(arguments, 2)
    dask_cluster = support.DaskCluster(cluster, [0])
    dask_cluster.client.retire_workers(list(dask_cluster.get_worker_names()))
    command = [sys.executable, "-m", "distributed.cli.dask_worker", dask_cluster.address]
    command += ["--no-dashboard", "--nthreads=1", "--host=127.0.0.1", "--memory-limit=3GB"]
    for host in (0, 1):
        cluster.start_process("workers", command, {"COFLOW_SOCKET": cluster.get_socket_path(host)})
    dask_cluster.client.wait_for_workers(2, timeout=60)
    frame = dask.dataframe.from_map(
        load_partition,
        range(INPUT_COUNT),
        args=[list if arguments.control else dict, ROWS_PER_INPUT],
        meta=load_partition(0, list, 0),
    )
    start_time = time.monotonic()
    futures = dask_cluster.client.futures_of(
        frame.shuffle("day", shuffle_method="coflow").persist()
    )

    def has_killed_worker():
        return "memory budget" in cluster.read_log("workers")

    support.wait_until(lambda: has_killed_worker() or all(item.done() for item in futures), 160)
    elapsed_time = time.monotonic() - start_time
    if has_killed_worker():
        return False, f"a worker exceeded its memory and was killed after {elapsed_time:.0f} s"
    statuses = {future.status for future in futures}
    return statuses == {"finished"}, f"the outputs are {statuses} after {elapsed_time:.0f} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
