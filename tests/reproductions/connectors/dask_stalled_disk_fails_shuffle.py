#!/usr/bin/python3
"""D4: a shuffle has 600 s, and continues after that; only a full disk or a dead daemon fails it.

The file system of host 1's data directory is frozen for 40 s just before the shuffle, as during a
snapshot or the failover of a network disk. The disk has space and no write fails. The shuffle must
deliver its rows once the disk resumes. The control does not freeze it.
"""

import subprocess
import threading
import time

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 500_000
STALL_SECONDS = 40


def load_partition(input_index):
    import numpy
    import pandas

    values = numpy.random.default_rng(input_index).integers(0, 2**40, (ROWS_PER_INPUT, 3))
    return pandas.DataFrame(values, columns=["key", "first", "second"])


def count_rows(partition):
    import pandas

    return pandas.Series([len(partition)])


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    cluster = support.Cluster(arguments, started_hosts=(0, 2))
    image_path, data_directory = cluster.directory / "disk.img", cluster.directory / "data1"
    data_directory.mkdir()
    subprocess.run(["truncate", "-s", "1G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_directory], check=True)
    data_directory.chmod(0o700)
    cluster.start_daemon(1)
    client = support.DaskCluster(cluster).client
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), meta=load_partition(0)[:0])
    shuffled = frame.shuffle("key", npartitions=3, shuffle_method="coflow")
    unfreeze_command = ["fsfreeze", "--unfreeze", data_directory]
    start_time = time.monotonic()
    try:
        if not arguments.control:
            subprocess.run(["fsfreeze", "--freeze", data_directory], check=True)
            threading.Timer(STALL_SECONDS, subprocess.run, [unfreeze_command]).start()
        future = client.compute(shuffled.map_partitions(count_rows, meta=(None, "int64")).sum())
        result = future.result(STALL_SECONDS + 40)
    except coflow.CoflowError as error:
        result = repr(error)
    finally:
        subprocess.run(unfreeze_command, capture_output=True)
    elapsed_time = time.monotonic() - start_time
    return result == INPUT_COUNT * ROWS_PER_INPUT, f"{result} after {elapsed_time:.0f} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, timeout=300)
