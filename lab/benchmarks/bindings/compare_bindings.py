#!/usr/bin/env python3
"""Compares the latency and the CPU time of gathers in each language with C++; see README.md."""

import argparse
import contextlib
import dataclasses
import os
import pathlib
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable


def build_java_command(build_directory: pathlib.Path, *options: str) -> list[object]:
    directory = build_directory / "java"
    class_path = f"{directory}/coflow.jar:{directory}/binding-bench.jar"
    # Search servers fix the size of the heap, and touch its pages at the start.
    options += ("-Xms256m", "-Xmx256m", "-XX:+AlwaysPreTouch")
    return ["java", *options, f"-Djava.library.path={directory}", "-cp", class_path, "BindingBench"]


# The collector then runs only when the heap has reached the limit.
GO_TUNING = ["env", "GOGC=off", "GOMEMLIMIT=512MiB"]

# By default glibc returns large replies to the kernel, and faults their pages in again.
MALLOC_TUNING = "GLIBC_TUNABLES=" + ":".join(
    [
        "glibc.malloc.mmap_threshold=0x2000000",
        "glibc.malloc.trim_threshold=0x40000000",
        "glibc.malloc.top_pad=0x4000000",
    ]
)

# The command of each language, for a build directory. The ratios refer to the first that runs.
LANGUAGES: dict[str, Callable[[pathlib.Path], list[object]]] = {
    "c++": lambda build_directory: [build_directory / "bin/binding_bench"],
    "c++-tuned": lambda directory: ["env", MALLOC_TUNING, directory / "bin/binding_bench"],
    "c++-copies": lambda directory: ["env", "BENCH_COPIES=1", directory / "bin/binding_bench"],
    "java": build_java_command,
    "java-arrays": lambda directory: build_java_command(directory, "-Dbench.arrays=true"),
    "go": lambda directory: [directory / "bin/go_binding_bench"],
    "go-grpc": lambda directory: [*GO_TUNING, directory / "bin/go_grpc_bench"],
}


@dataclasses.dataclass(frozen=True)
class Workload:
    shard_count: int
    reply_size: int
    warmup_gather_count: int
    round_gather_count: int


WORKLOADS = {
    "100x1KB": Workload(100, 1000, 10_000, 500),
    "8x4MB": Workload(8, 4_000_000, 100, 15),
}


@dataclasses.dataclass(frozen=True)
class Round:
    """The median duration of its gathers, and the mean CPU time of one."""

    p50_ms: float
    total_cpu_ms: float
    caller_cpu_ms: float
    shard_cpu_ms: float


def read_cpu_ms(processes: list[subprocess.Popen]) -> float:
    """Reads the clocks whose ids clock_getcpuclockid returns on Linux."""
    return sum(time.clock_gettime(~process.pid << 3 | 2) * 1000 for process in processes)


def write_cluster_file(directory: pathlib.Path, host_count: int) -> pathlib.Path:
    (directory / "cluster.key").write_text(f"coflow-keys 1\n0 {os.urandom(32).hex()} active\n")
    (directory / "cluster.key").chmod(0o600)
    lines = ['key_file = "cluster.key"', "link_mbps = 100000"]
    with contextlib.ExitStack() as sockets:
        for host in range(host_count):
            bound = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            bound.bind(("127.0.0.1", 0))
            lines += ["[[hosts]]", f"id = {host}", f'name = "host{host}"']
            lines += [f'address = "127.0.0.1:{bound.getsockname()[1]}"']
            lines += [f'data_directory = "host{host}"', f'socket_path = "host{host}.sock"']
    (directory / "cluster.toml").write_text("\n".join(lines) + "\n")
    return directory / "cluster.toml"


class Deployment:
    """One language's own cluster: a caller on host 0, and a server on each other host."""

    def __init__(
        self,
        stack: contextlib.ExitStack,
        arguments: argparse.Namespace,
        language: str,
        workload: Workload,
        is_embedded: bool,
    ) -> None:
        self._stack = stack
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        reply_path = directory / "reply"
        reply_path.write_bytes(os.urandom(workload.reply_size))
        server_count = min(arguments.servers, workload.shard_count)
        cluster_file = write_cluster_file(directory, 1 + server_count)
        self._daemons = []
        nodes = [f"{cluster_file}:{host}" for host in range(1 + server_count)]
        if not is_embedded:
            nodes = [f"{directory}/host{host}.sock" for host in range(1 + server_count)]
            self._start_daemons(arguments.build_directory, cluster_file, nodes)
        command = LANGUAGES[language](arguments.build_directory)
        self._caller = self._start([*command, "call", nodes[0], reply_path, workload.shard_count])
        self._servers = []
        for index, node in enumerate(nodes[1:]):
            first_id, end_id = (workload.shard_count * (index + i) // server_count for i in (0, 1))
            serve_arguments = ["serve", node, reply_path, first_id, end_id - first_id]
            self._servers.append(self._start(command + serve_arguments))
        for process in [self._caller, *self._servers]:
            self._read_line(process)

    def run_round(self, gather_count: int) -> Round:
        groups = [[self._caller], self._servers, self._daemons]
        start_cpu_ms = [read_cpu_ms(group) for group in groups]
        print(gather_count, file=self._caller.stdin, flush=True)
        durations_ns = [int(field) for field in self._read_line(self._caller).split()]
        cpu_ms = [(read_cpu_ms(g) - start) / gather_count for g, start in zip(groups, start_cpu_ms)]
        return Round(statistics.median(durations_ns) / 1e6, sum(cpu_ms), cpu_ms[0], cpu_ms[1])

    def _start(self, command: list[object]) -> subprocess.Popen:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = subprocess.Popen(list(map(str, command)), text=True, **pipes)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _start_daemons(
        self, build_directory: pathlib.Path, cluster_file: pathlib.Path, socket_paths: list[str]
    ) -> None:
        command = [build_directory / "bin/coflowd", "--cluster", cluster_file, "--log-level=error"]
        self._daemons = [self._start([*command, "--host", i]) for i in range(len(socket_paths))]
        for daemon, path in zip(self._daemons, socket_paths):
            while not os.path.exists(path):
                if daemon.poll() is not None:
                    raise subprocess.CalledProcessError(daemon.returncode, daemon.args)
                time.sleep(0.01)

    @staticmethod
    def _read_line(process: subprocess.Popen) -> str:
        if line := process.stdout.readline():
            return line
        raise subprocess.CalledProcessError(process.wait(), process.args)


def describe_field(rounds: list[Round], baseline: list[Round], field: str) -> str:
    """The median of the rounds, and the median and the range of their ratios to the baseline."""
    values = [getattr(measured, field) for measured in rounds]
    ratios = [value / getattr(measured, field) for value, measured in zip(values, baseline)]
    ratio_range = f"{min(ratios):.2f}-{max(ratios):.2f}"
    return f"{statistics.median(values):.3f} ({statistics.median(ratios):.2f}x, {ratio_range})"


def compare_languages(arguments: argparse.Namespace, workload_name: str, mode: str) -> None:
    workload = WORKLOADS[workload_name]
    with contextlib.ExitStack() as stack:
        deployments = {
            language: Deployment(stack, arguments, language, workload, mode == "embedded")
            for language in arguments.languages
        }
        time.sleep(2)  # Every node learns the shards.
        for deployment in deployments.values():
            deployment.run_round(workload.warmup_gather_count)
        rounds: dict[str, list[Round]] = {language: [] for language in deployments}
        for _ in range(arguments.rounds):
            for language, deployment in deployments.items():
                rounds[language].append(deployment.run_round(workload.round_gather_count))
    baseline = rounds[arguments.languages[0]]
    for language, measured in rounds.items():
        cells = [describe_field(measured, baseline, f.name) for f in dataclasses.fields(Round)]
        print("|", " | ".join([workload_name, mode, language, *cells]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=pathlib.Path, default="build")
    parser.add_argument("--languages", nargs="+", choices=LANGUAGES, default=list(LANGUAGES))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    modes = ["daemon", "embedded"]
    parser.add_argument("--modes", nargs="+", choices=modes, default=modes)
    parser.add_argument("--servers", type=int, default=4, help="the hosts that share the shards")
    parser.add_argument("--rounds", type=int, default=9)
    arguments = parser.parse_args()
    print("| Workload | Node | Language | p50, ms | All CPU, ms | Caller's CPU | Servers' CPU |")
    print("|---|---|---|---|---|---|---|")
    for workload_name in arguments.workloads:
        for mode in arguments.modes:
            compare_languages(arguments, workload_name, mode)


if __name__ == "__main__":
    main()
