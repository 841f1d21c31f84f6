"""Times a Dask group-by with skewed keys, alternating between coflow.dask and Dask's P2P shuffle.

    make test-dask
    PYTHONPATH=build/python build-dask/bin/python lab/benchmarks/interfaces/dask_group_by.py build

It starts unshaped daemons and Dask workers on this machine. The input is in the workers' memory
before the timing starts. Its rows have a key with a Zipf distribution and seven floats, and the
query is the median of each column by key, which has to shuffle every row. Every result is compared
with the first. Gathers run on the same daemons throughout, and each run counts those on time.
"""

import argparse
import contextlib
import os
import pathlib
import tempfile
import time
from collections.abc import Iterator

import dask.dataframe
import distributed
import numpy
import pandas
from testbed import Testbed, start_process, start_testbed

import coflow.dask

KEY_COUNT = 1_000_000
VALUE_COLUMNS = list("abcdefg")
ROW_BYTES = 8 * (1 + len(VALUE_COLUMNS))


def create_partition(index: int, row_count: int, seed: int) -> pandas.DataFrame:
    random = numpy.random.default_rng([seed, index])
    # Key k has a probability near 1 / (k ln KEY_COUNT), so key 1 has 5% of the rows.
    keys = (KEY_COUNT ** random.random(row_count)).astype("int64")
    return pandas.DataFrame(
        {"key": keys} | {name: random.random(row_count) for name in VALUE_COLUMNS}
    )


@contextlib.contextmanager
def run_gathers(testbed: Testbed) -> Iterator[None]:
    """Runs 100 gathers a second, of 40 shards with a 100 ms timeout, and prints their result."""
    command = testbed.build_caller_command(testbed.list_shards(40), 100, 1_000_000, 10)
    with tempfile.TemporaryFile() as output:
        with start_process(command, stdout=output):
            yield
        output.seek(0)
        durations = numpy.loadtxt(output)
    print(
        f"  gathers: {numpy.isfinite(durations).sum()} of {len(durations)} on time, "
        f"p99 {numpy.quantile(durations, 0.99, method='higher') * 1000:.0f} ms",
        flush=True,
    )


@contextlib.contextmanager
def start_dask(
    socket_paths: list[str], thread_count: int, directory: str
) -> Iterator[distributed.Client]:
    """Starts one worker process for each element of `socket_paths`."""
    common = {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    options = common | {"nthreads": thread_count, "memory_limit": 0, "local_directory": directory}
    workers = {
        index: {
            "cls": distributed.Nanny,
            "options": options | {"env": {"COFLOW_SOCKET": path}, "silence_logs": 40},
        }
        for index, path in enumerate(socket_paths)
    }
    scheduler = {"cls": distributed.Scheduler, "options": common}
    with distributed.SpecCluster(
        workers, scheduler, silence_logs=40
    ) as cluster, distributed.Client(cluster) as client:
        yield client


def get_busy_cpu_seconds() -> float:
    """Of the whole machine."""
    user, nice, system, _, _, irq, softirq = map(
        int, pathlib.Path("/proc/stat").read_text().split()[1:8]
    )
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def print_phases(task_records: list[dict]) -> None:
    """Prints when each kind of task ran, and the sum of the tasks' durations."""
    rows = [
        (
            dask.utils.key_split(record["key"]),
            span["start"],
            span["stop"],
            span["stop"] - span["start"],
        )
        for record in task_records
        for span in record["startstops"]
        if span["action"] == "compute"
    ]
    tasks = pandas.DataFrame(rows, columns=["name", "start", "stop", "duration"])
    phases = tasks.groupby("name").agg({"start": "min", "stop": "max", "duration": "sum"})
    origin = tasks.start.min()
    for name, start, stop, duration in (
        phases[phases.duration >= 1].sort_values("start").itertuples()
    ):
        print(f"  {name[:16]} {start - origin:.1f}-{stop - origin:.1f} s, sum {duration:.1f} s")


def time_query(frame: dask.dataframe.DataFrame, method: str, testbed: Testbed) -> pandas.DataFrame:
    os.sync()  # The previous run's writes must not slow this one.
    with run_gathers(testbed), distributed.get_task_stream() as stream:
        start_time, start_cpu_seconds = time.monotonic(), get_busy_cpu_seconds()
        result = frame.groupby("key").median(shuffle_method=method).compute()
        seconds = time.monotonic() - start_time
        print(f"{method}: {seconds:.1f} s, {get_busy_cpu_seconds() - start_cpu_seconds:.0f} CPU-s")
    print_phases(stream.data)
    return result.sort_index()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("--partitions", type=int, default=100)
    parser.add_argument("--partition-bytes", type=int, default=100_000_000)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--workers-per-host", type=int, default=2)
    parser.add_argument("--threads-per-worker", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with (
        start_testbed(arguments.build_directory, arguments.hosts) as testbed,
        start_dask(
            testbed.socket_paths * arguments.workers_per_host,
            arguments.threads_per_worker,
            str(testbed.directory),
        ) as client,
    ):
        frame = client.persist(
            dask.dataframe.from_map(
                create_partition,
                range(arguments.partitions),
                args=[arguments.partition_bytes // ROW_BYTES, arguments.seed],
                meta=create_partition(0, 0, 0),
            )
        )
        distributed.wait(frame)
        testbed.create_reply(2000)
        with testbed.start_shards():
            methods = ["p2p", coflow.dask.METHOD_NAME] * arguments.rounds
            results = [time_query(frame, method, testbed) for method in methods]
    for result in results:
        pandas.testing.assert_frame_equal(result, results[0], check_exact=True)
    print("the results are equal")


if __name__ == "__main__":
    main()
