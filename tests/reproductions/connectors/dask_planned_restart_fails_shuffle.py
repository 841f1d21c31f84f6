#!/usr/bin/python3
"""D5: a shuffle survives the restart of a daemon that docs/operations.md describes.

The operator runs `coflow drain --timeout 30s` on host 1, and then restarts its daemon. The host has
another job's unreleased flow, so the drain takes its 30 s. A shuffle with the default 600 s starts
meanwhile. The control restarts the daemon without the drain.
"""

import threading
import time

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 10_000


def load_partition(input_index):
    import pandas

    return pandas.DataFrame({"key": range(ROWS_PER_INPUT), "input_index": input_index})


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    cluster = support.Cluster(arguments)
    client = support.DaskCluster(cluster).client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])

    def count_shuffled_rows(column):
        return len(client.compute(frame.shuffle(column, shuffle_method="coflow")).result(100))

    other_client = coflow.Client(cluster.get_socket_path(1))
    spec = other_client.create_spec(1, [0], timeout=30)
    other_client.open(spec, [0])
    other_client.send(spec, 0, b"unreleased").wait()

    def restart_daemon():
        if not arguments.control:
            command = [cluster.program_directory / "coflow", "drain", "--timeout", "30s"]
            command += ["--socket", cluster.get_socket_path(1)]
            cluster.start_process("drain", command).wait()
        cluster.daemons[1].terminate()
        cluster.daemons[1].wait()
        cluster.start_daemon(1)

    threading.Thread(target=restart_daemon).start()
    time.sleep(0 if arguments.control else 1)
    start_time = time.monotonic()
    try:
        result = count_shuffled_rows("key")
    except coflow.CoflowError as error:
        result = repr(error)
    elapsed_time = time.monotonic() - start_time
    return result == INPUT_COUNT * ROWS_PER_INPUT, f"{result} after {elapsed_time:.0f} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
