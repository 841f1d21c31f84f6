"""Measures the cost of one flow through C++, Python, asyncio and the CLI.

    make build-tests
    build/bin/coflow cluster up --hosts 2 --link-mbps 10000 --no-shaping
    PYTHONPATH=build/python /usr/bin/python3 lab/benchmarks/interfaces/run.py \\
        build LEAD_SOCKET SENDER_SOCKET

Each sample is one coflow of one flow, timed in four steps: create and open, the send call, the
read, and release. The senders' results, which the protocol delays to share datagrams, are checked
after each round. The interfaces alternate in each round, and every received byte is compared
outside the timed steps. The CLI has no separate send call or release: `coflow send` and
`coflow recv` run concurrently, and `recv` writes and syncs a file.
"""

import argparse
import asyncio
import dataclasses
import itertools
import os
import pathlib
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable

import coflow

STEP_NAMES = ["open", "send call", "read", "release"]

Sample = list[float]  # Seconds, for each of STEP_NAMES.


@dataclasses.dataclass(frozen=True)
class Job:
    build_directory: pathlib.Path
    lead_socket: str
    sender_socket: str
    payload_path: pathlib.Path
    payload: bytes
    coflow_count: int

    def select_timeout(self) -> int:
        """In seconds. A longer timeout than 1 s makes a coflow bulk, which is journaled."""
        return 600 if len(self.payload) > 10_000_000 else 1

    def verify_bytes(self, received: bytes | memoryview) -> None:
        if len(received) != len(self.payload) or not self.payload.startswith(received):
            raise RuntimeError("the received bytes differ from the payload")


def compute_steps(times: list[float]) -> Sample:
    return [end - start for start, end in itertools.pairwise(times)]


def measure_cpp(job: Job) -> list[Sample]:
    program = job.build_directory / "bin/interface_bench"
    output = subprocess.check_output(
        [program, job.lead_socket, job.sender_socket, job.payload_path, str(job.coflow_count)]
    )
    return [list(map(float, line.split())) for line in output.splitlines()]


def measure_python(job: Job) -> list[Sample]:
    samples, sends = [], []
    with coflow.Client(job.lead_socket) as lead, coflow.Client(job.sender_socket) as sender:
        for coflow_id in range(job.coflow_count):
            times = [time.perf_counter()]
            spec = lead.create_spec(coflow_id, [0], timeout=job.select_timeout())
            lead.open(spec, [0])
            times.append(time.perf_counter())
            sends.append(sender.send(spec, 0, job.payload))
            times.append(time.perf_counter())
            result = lead.read(spec)
            times.append(time.perf_counter())
            lead.release(spec)
            times.append(time.perf_counter())
            job.verify_bytes(result.flows.pop(0))
            samples.append(compute_steps(times))
        for send in sends:
            send.wait()
    return samples


async def measure_asyncio(job: Job) -> list[Sample]:
    samples, sends = [], []
    async with (
        await coflow.AsyncClient.connect(job.lead_socket) as lead,
        await coflow.AsyncClient.connect(job.sender_socket) as sender,
    ):
        for coflow_id in range(job.coflow_count):
            times = [time.perf_counter()]
            spec = lead.create_spec(coflow_id, [0], timeout=job.select_timeout())
            await lead.open(spec, [0])
            times.append(time.perf_counter())
            sends.append(sender.send(spec, 0, job.payload))
            times.append(time.perf_counter())
            result = await lead.read(spec)
            times.append(time.perf_counter())
            await lead.release(spec)
            times.append(time.perf_counter())
            job.verify_bytes(result.flows.pop(0))
            samples.append(compute_steps(times))
        await asyncio.gather(*sends)
    return samples


def measure_cli(job: Job) -> list[Sample]:
    program = job.build_directory / "bin/coflow"
    samples = []
    for _ in range(max(1, job.coflow_count // 10)):
        with tempfile.TemporaryDirectory(dir=job.payload_path.parent) as output_directory:
            start = time.perf_counter()
            spec = subprocess.check_output(
                [program, "open", "-s", job.lead_socket, "-n", "1", f"-t{job.select_timeout()}s"]
            ).strip()
            opened = time.perf_counter()
            processes = [
                subprocess.Popen([program, *arguments, "--json"], stdout=subprocess.DEVNULL)
                for arguments in (
                    ["send", "-s", job.sender_socket, spec, "0", job.payload_path],
                    ["recv", "-s", job.lead_socket, spec, "-o", output_directory],
                )
            ]
            processes[1].wait()
            samples.append([opened - start, 0, time.perf_counter() - opened, 0])
            exit_codes = [process.wait() for process in processes]
            if any(exit_codes):
                raise RuntimeError(f"send and recv exited with {exit_codes}")
            job.verify_bytes(pathlib.Path(output_directory, "flow-0").read_bytes())
    return samples


INTERFACES: dict[str, Callable[[Job], list[Sample]]] = {
    "C++": measure_cpp,
    "Python": measure_python,
    "asyncio": lambda job: asyncio.run(measure_asyncio(job)),
    "CLI": measure_cli,
}


def print_rows(size: int, rounds: dict[str, list[list[Sample]]]) -> None:
    totals = {name: statistics.median(map(sum, itertools.chain(*rounds[name]))) for name in rounds}
    for name, total in totals.items():
        steps = map(statistics.median, zip(*itertools.chain(*rounds[name])))
        round_totals = [statistics.median(map(sum, samples)) * 1e6 for samples in rounds[name]]
        cells = [
            f"{size:,}",
            name,
            *(f"{step * 1e6:,.0f}" if step else "-" for step in steps),
            f"{total * 1e6:,.0f} ({min(round_totals):,.0f} to {max(round_totals):,.0f})",
            f"{total / size * 1e9:,.2f}",
            f"{totals['C++'] / total:.0%}",
        ]
        print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("lead_socket")
    parser.add_argument("sender_socket")
    parser.add_argument(
        "--sizes", type=int, nargs="+", default=[100, 10**6, 10**9], help="bytes"
    )
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()

    headings = ["bytes", "interface", *STEP_NAMES, "total (range of rounds)", "ns/byte", "of C++"]
    print("Medians, in microseconds.\n\n|", " | ".join(headings), "|")
    print("|" + "---|" * len(headings))
    for size in arguments.sizes:
        with tempfile.TemporaryDirectory() as directory:
            job = Job(
                arguments.build_directory,
                arguments.lead_socket,
                arguments.sender_socket,
                pathlib.Path(directory, "payload"),
                os.urandom(size),
                coflow_count=max(1, min(100, 30_000_000 // size)),
            )
            with job.payload_path.open("wb") as payload_file:
                payload_file.write(job.payload)
                payload_file.flush()
                os.fsync(payload_file.fileno())
            rounds: dict[str, list[list[Sample]]] = {name: [] for name in INTERFACES}
            for _, (name, measure) in itertools.product(
                range(arguments.rounds), INTERFACES.items()
            ):
                rounds[name].append(measure(job))
            print_rows(size, rounds)


if __name__ == "__main__":
    main()
