"""Times a Dask query, alternating between Dask's P2P shuffle and coflow.dask.

    make test-dask
    PYTHONPATH=build/python build-dask/bin/python lab/benchmarks/interfaces/dask_queries.py build

It starts unshaped daemons and Dask workers on this machine. The input is in the workers' memory
before the timing starts, and the result stays there. Every result is compared with the first, by a
hash of each partition's rows and their order. Gathers run on the same daemons throughout, and each
run counts those on time. The queries are:

  group-by  The median of seven floats by a key with a Zipf distribution.
  merge     An inner join of two halves of the input, whose rows have strings and nulls.
  sort      A sort of such rows by a float.
"""

import argparse
import contextlib
import os
import pathlib
import tempfile
import time
from collections.abc import Callable, Iterator

import dask.dataframe
import distributed
import numpy
import pandas
import pyarrow
from dask.dataframe.dask_expr._shuffle import divisions_lru
from testbed import Testbed, start_process, start_testbed

import coflow.dask

KEY_COUNT = 1_000_000
VALUE_COLUMNS = list("abcdefg")
ROW_BYTES = 8 * (1 + len(VALUE_COLUMNS))
# The mean size of a row of create_mixed_partition.
MIXED_ROW_BYTES = 90

Query = Callable[[], dask.dataframe.DataFrame]


def create_numeric_partition(index: int, byte_count: int, seed: int) -> pandas.DataFrame:
    random = numpy.random.default_rng([seed, index])
    row_count = byte_count // ROW_BYTES
    # Key k has a probability near 1 / (k ln KEY_COUNT), so key 1 has 5% of the rows.
    keys = (KEY_COUNT ** random.random(row_count)).astype("int64")
    return pandas.DataFrame(
        {"key": keys} | {name: random.random(row_count) for name in VALUE_COLUMNS}
    )


def create_strings(random: numpy.random.Generator, row_count: int, max_size: int) -> pandas.Series:
    """Returns random letters, of which a tenth of the strings are null."""
    is_valid = random.random(row_count) >= 0.1
    offsets = numpy.append(0, (random.integers(0, max_size + 1, row_count) * is_valid).cumsum())
    letters = random.integers(ord("a"), ord("z") + 1, offsets[-1], dtype="uint8")
    buffers = [numpy.packbits(is_valid, bitorder="little"), offsets, letters]
    strings = pyarrow.Array.from_buffers(
        pyarrow.large_string(), row_count, list(map(pyarrow.py_buffer, buffers))
    )
    return pandas.Series(pandas.StringDtype("pyarrow").__from_arrow__(strings))


def create_mixed_partition(
    index: int, byte_count: int, seed: int, partition_count: int
) -> pandas.DataFrame:
    """A key occurs once in all partitions on average."""
    random = numpy.random.default_rng([seed, index])
    row_count = byte_count // MIXED_ROW_BYTES
    counts = pandas.Series(random.integers(0, 1000, row_count), dtype="Int64")
    return pandas.DataFrame(
        {
            "key": random.integers(0, max(row_count * partition_count, 1), row_count),
            "score": random.random(row_count),
            "price": numpy.where(random.random(row_count) < 0.1, numpy.nan, 1.5),
            "count": counts.mask(counts < 100),
            "name": create_strings(random, row_count, 24),
            "comment": create_strings(random, row_count, 66),
        }
    )


def create_query(client: distributed.Client, arguments: argparse.Namespace) -> Query:
    """Persists the input."""

    def persist_input(
        create_partition: Callable[..., pandas.DataFrame], *parameters: int
    ) -> dask.dataframe.DataFrame:
        meta = create_partition(0, 0, *parameters[1:])
        indexes = range(arguments.partitions)
        frame = dask.dataframe.from_map(create_partition, indexes, args=parameters, meta=meta)
        frame = client.persist(frame)
        distributed.wait(frame)
        return frame

    size, seed, partition_count = arguments.partition_bytes, arguments.seed, arguments.partitions
    if arguments.query == "group-by":
        frame = persist_input(create_numeric_partition, size, seed)
        return lambda: frame.groupby("key").median()
    if arguments.query == "sort":
        frame = persist_input(create_mixed_partition, size, seed, partition_count)
        return lambda: frame.sort_values("score")
    left = persist_input(create_mixed_partition, size // 2, seed, partition_count)
    right = persist_input(create_mixed_partition, size // 2, seed + 1, partition_count)
    return lambda: left.merge(right, on="key")


def hash_partition(partition: pandas.DataFrame) -> int:
    row_hashes = pandas.util.hash_pandas_object(partition, categorize=False).to_numpy()
    return int((row_hashes * numpy.arange(1, 2 * len(partition), 2, dtype="uint64")).sum())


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


def select_method(method: str) -> contextlib.AbstractContextManager[object]:
    name, _, timeout = method.partition(":")
    if name != coflow.dask.METHOD_NAME:
        return dask.config.set({"dataframe.shuffle.method": name})
    return coflow.dask.configure_shuffles(**({"timeout": float(timeout)} if timeout else {}))


def count_stored_partitions(client: distributed.Client) -> int:
    return sum(client.run(lambda dask_worker: len(dask_worker.data)).values())


def time_query(
    client: distributed.Client, query: Query, method: str, testbed: Testbed, prints_phases: bool
) -> list[int]:
    """Returns the hash of each partition of the result."""
    input_count = count_stored_partitions(client)
    os.sync()  # The previous run's writes must not slow this one.
    divisions_lru.clear()  # Otherwise only the first sort would compute its quantiles.
    with (
        run_gathers(testbed),
        distributed.get_task_stream() if prints_phases else contextlib.nullcontext() as stream,
        select_method(method),
    ):
        start_time, start_cpu_seconds = time.monotonic(), get_busy_cpu_seconds()
        futures = distributed.futures_of(client.persist(query()))
        distributed.wait(futures)
        seconds = time.monotonic() - start_time
        print(f"{method}: {seconds:.2f} s, {get_busy_cpu_seconds() - start_cpu_seconds:.0f} CPU-s")
    if stream is not None:
        print_phases(stream.data)
    hashes = client.gather(client.map(hash_partition, futures, pure=False))
    client.cancel(futures)
    while count_stored_partitions(client) > input_count:
        time.sleep(0.1)
    return hashes


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("--query", choices=["group-by", "merge", "sort"], default="group-by")
    parser.add_argument("--phases", action="store_true", help="print when each kind of task ran")
    parser.add_argument(
        "--methods",
        nargs="+",
        default=["p2p", "coflow"],
        help="p2p, coflow, or coflow:SECONDS to set the shuffle's timeout",
    )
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
        query = create_query(client, arguments)
        testbed.create_reply(2000)
        with testbed.start_shards():
            results = [
                time_query(client, query, method, testbed, arguments.phases)
                for method in arguments.methods * arguments.rounds
            ]
    if any(result != results[0] for result in results):
        raise SystemExit("the results differ")
    print("the results are equal")


if __name__ == "__main__":
    main()
