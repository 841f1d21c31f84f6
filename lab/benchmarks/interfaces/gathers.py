"""Times small and large gathers through C++, C, Python, asyncio and the CLI.

    make build-tests
    PYTHONPATH=build/python /usr/bin/python3 lab/benchmarks/interfaces/gathers.py build

It starts nine unshaped daemons: a caller and eight shard hosts. Each row changes one end's
interface, and keeps C++ at the other. One gather runs at a time, the rows alternate in each round,
and every reply is compared outside the timing. The Python callers take each reply as it arrives.
"""

import argparse
import asyncio
import dataclasses
import functools
import itertools
import os
import pathlib
import statistics
import subprocess
import sys
import time
from collections.abc import Callable

from testbed import SERVICE, Command, Testbed, start_testbed

import coflow

HOST_COUNT = 9
REQUEST = b"q" * 200
TIMEOUT_SECONDS = 1
# The shard count, the reply's size, and the gathers in a round.
CASES = [(8, 100, 300), (256, 1000, 60), (8, 4_000_000, 6)]

# Each serves the bytes of the file that is its argument.
SHARD_PREAMBLE = "import asyncio, coflow, signal, sys; reply = open(sys.argv[1], 'rb').read()\n"
THREAD_SHARD = f"""
coflow.Client().serve({SERVICE!r}, lambda request: reply)
print(flush=True)
signal.pause()
"""
ASYNCIO_SHARD = f"""
async def handle_request(request):
    return reply

async def serve():
    await (await coflow.AsyncClient.connect()).serve({SERVICE!r}, handle_request)
    print(flush=True)
    await asyncio.Future()

asyncio.run(serve())
"""


@dataclasses.dataclass(frozen=True)
class Job:
    testbed: Testbed
    shards: list[int]
    reply: bytes
    gather_count: int

    def verify_replies(self, replies: list[bytes]) -> None:
        if list(map(bytes, replies)) != [self.reply] * len(self.shards):
            raise RuntimeError(f"the {len(replies)} replies differ from those that were served")


def measure_cpp(job: Job) -> list[float]:
    command = job.testbed.build_caller_command(
        job.shards, TIMEOUT_SECONDS * 1000, job.gather_count, 0
    )
    return list(map(float, subprocess.check_output(list(map(str, command))).split()))


def build_c_command(testbed: Testbed) -> Command:
    return [testbed.build_directory / "bin/c_gather_bench", testbed.reply_path]


def build_python_command(script: str, testbed: Testbed) -> Command:
    return [sys.executable, "-c", SHARD_PREAMBLE + script, testbed.reply_path]


def measure_c(job: Job) -> list[float]:
    command = [*build_c_command(job.testbed), TIMEOUT_SECONDS * 1000, job.gather_count, *job.shards]
    environment = os.environ | {"COFLOW_SOCKET": job.testbed.socket_paths[0]}
    output = subprocess.check_output(list(map(str, command)), env=environment)
    return list(map(float, output.split()))


def measure_python(job: Job, zero_copy: bool = False) -> list[float]:
    def time_gather(client: coflow.Client) -> float:
        start = time.perf_counter()
        gather = client.gather(
            SERVICE, job.shards, REQUEST, timeout=TIMEOUT_SECONDS, zero_copy=zero_copy
        )
        replies = [reply.payload for reply in gather]
        duration = time.perf_counter() - start
        job.verify_replies(replies)
        return duration

    with coflow.Client(job.testbed.socket_paths[0]) as client:
        return [time_gather(client) for _ in range(job.gather_count)]


def measure_asyncio(job: Job) -> list[float]:
    async def time_gather(client: coflow.AsyncClient) -> float:
        start = time.perf_counter()
        gather = client.gather(SERVICE, job.shards, REQUEST, timeout=TIMEOUT_SECONDS)
        replies = [reply.payload async for reply in gather]
        duration = time.perf_counter() - start
        job.verify_replies(replies)
        return duration

    async def time_gathers() -> list[float]:
        async with await coflow.AsyncClient.connect(job.testbed.socket_paths[0]) as client:
            return [await time_gather(client) for _ in range(job.gather_count)]

    return asyncio.run(time_gathers())


def measure_cli(job: Job) -> list[float]:
    command = [job.testbed.cli_path, "gather", SERVICE, *map(str, job.shards), "-r", REQUEST]
    command += ["-o", "-", "-s", job.testbed.socket_paths[0], f"-t{TIMEOUT_SECONDS}s"]
    durations = []
    for _ in range(min(job.gather_count, 20)):
        with (job.testbed.directory / "output").open("w+b") as output:
            start = time.perf_counter()
            subprocess.run(command, stdout=output, stderr=subprocess.DEVNULL, check=True)
            durations.append(time.perf_counter() - start)
            output.seek(0)
            job.verify_replies([output.read(len(job.reply)) for _ in job.shards])
    return durations


# The caller's interface, the shards' interface, the measurement and the shards' command.
ROWS: list[tuple[str, str, Callable[[Job], list[float]], Callable[[Testbed], Command] | None]] = [
    ("C++", "C++", measure_cpp, None),
    ("C", "C++", measure_c, None),
    ("Python", "C++", measure_python, None),
    ("Python, zero_copy", "C++", lambda job: measure_python(job, zero_copy=True), None),
    ("asyncio", "C++", measure_asyncio, None),
    ("CLI", "C++", measure_cli, None),
    ("C++", "C", measure_cpp, build_c_command),
    ("C++", "Python", measure_cpp, functools.partial(build_python_command, THREAD_SHARD)),
    ("C++", "asyncio", measure_cpp, functools.partial(build_python_command, ASYNCIO_SHARD)),
]


def run_case(job: Job, round_count: int) -> None:
    medians_ms: list[list[float]] = [[] for _ in ROWS]
    for _, (index, row) in itertools.product(range(round_count), enumerate(ROWS)):
        *_, measure, build_command = row
        with job.testbed.start_shards(build_command(job.testbed) if build_command else []):
            medians_ms[index].append(statistics.median(measure(job)) * 1000)
    for (caller, shard, *_), rounds in zip(ROWS, medians_ms):
        median = statistics.median(rounds)
        ratio = median / statistics.median(medians_ms[0])
        print(
            f"| {len(job.shards)} x {len(job.reply):,} B | {caller} | {shard} | {median:.2f} "
            f"({min(rounds):.2f}-{max(rounds):.2f}) | {ratio:.2f} |",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    print("| Replies | Caller | Shards | Median ms (range of rounds) | Times C++ |")
    print("|---|---|---|---|---|")
    with start_testbed(arguments.build_directory, HOST_COUNT) as testbed:
        for shard_count, size, gather_count in CASES:
            job = Job(
                testbed, testbed.list_shards(shard_count), testbed.create_reply(size), gather_count
            )
            run_case(job, arguments.rounds)


if __name__ == "__main__":
    main()
