#!/usr/bin/python3
"""docs/dask.md#failures: a stalled disk uses up no attempt before `timeout`, but does after it.

The file system of host 1's data directory is frozen when the first rows arrive, and stays so. The
shuffle has a `timeout` of 5 s, and must end. The control does not freeze it.
"""

import json
import subprocess
import time

import support

INPUT_COUNT = 6
ROWS_PER_INPUT = 2_000_000
SHUFFLE_TIMEOUT_SECONDS = 5
STALL_SECONDS = 100


def load_partition(input_index):
    import numpy
    import pandas

    values = numpy.random.default_rng(input_index).integers(0, 2**40, (ROWS_PER_INPUT, 3))
    return pandas.DataFrame(values, columns=["key", "first", "second"])


def count_rows(partition):
    import pandas

    return pandas.Series([len(partition)])


def get_stored_bytes(arguments, cluster):
    command = [arguments.build_directory / "bin/coflow", "status", "--json"]
    status = subprocess.check_output([*command, "--socket", cluster.get_socket_path(1)])
    return json.loads(status)["node"]["stored_bytes"]


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask

    cluster = support.Cluster(arguments, link_mbps=200, started_hosts=(0, 2))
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
        with coflow.dask.configure_shuffles(timeout=SHUFFLE_TIMEOUT_SECONDS):
            future = client.compute(shuffled.map_partitions(count_rows, meta=(None, "int64")).sum())
        if not arguments.control:
            support.wait_until(lambda: get_stored_bytes(arguments, cluster) > 0)
            subprocess.run(["fsfreeze", "--freeze", data_directory], check=True)
        result = future.result(STALL_SECONDS)
    except TimeoutError:
        return False, f"the shuffle is pending {STALL_SECONDS} s after the disk stalled"
    except coflow.CoflowError as error:
        result = repr(error)
    finally:
        subprocess.run(unfreeze_command, capture_output=True)
    elapsed_time = time.monotonic() - start_time
    has_ended = (
        result == INPUT_COUNT * ROWS_PER_INPUT if arguments.control else "Error" in str(result)
    )
    return has_ended, f"{result} after {elapsed_time:.0f} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True, timeout=300)
