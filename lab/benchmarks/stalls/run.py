#!/usr/bin/python3
"""Runs queries on real daemons beside one source of interference at a time; see README.md."""

import argparse
import collections
import contextlib
import fcntl
import json
import os
import re
import resource
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

HOST_COUNT = 5  # Host 0 receives, and the others send.
OTHER_UID = "--uid=4242"
FUSE_SCRIPT = Path(__file__).resolve().parents[3] / "tests/python/faulty_file_system.py"
ITERATION_BUCKET = re.compile(r'event_loop_iteration_seconds_bucket\{le="(.+?)"\} (\S+)')
QUERY_TIMEOUT_S = 0.1
MIN_WINDOW_S = 3


def find_free_port(kind: socket.SocketKind) -> int:
    with socket.socket(type=kind) as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Run:
    """One cluster with default settings, its jobs and its results."""

    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.bin_directory: Path = options.bin_directory
        self.stack = stack
        self.directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_root))
        )
        self.directory.chmod(0o755)
        self.result: dict[str, Any] = {}
        self.load_count = 0
        self.sockets = [str(self.directory / f"{host}.sock") for host in range(HOST_COUNT)]
        self.metrics_ports = [find_free_port(socket.SOCK_STREAM) for _ in self.sockets]
        self.run_cli("key", "generate", str(self.directory / "cluster.key"))
        with open(self.directory / "cluster.toml", "w") as file:
            for host, port in enumerate(self.metrics_ports):
                file.write(
                    f'[[hosts]]\nid = {host}\nname = "host{host}"\ndata_directory = "{host}"\n'
                    f'address = "127.0.0.1:{find_free_port(socket.SOCK_DGRAM)}"\n'
                    f'socket_path = "{host}.sock"\nmetrics_address = "127.0.0.1:{port}"\n'
                )
        self.daemons = [self.start_daemon(host) for host in range(HOST_COUNT)]

    def start_process(self, command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(command, **options))
        self.stack.callback(process.kill)
        return process

    def run_cli(self, *arguments: str, host: int = 0) -> subprocess.CompletedProcess[str]:
        command = [self.bin_directory / "coflow", *arguments]
        environment = {"COFLOW_SOCKET": self.sockets[host]}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def start_daemon(self, host: int, stderr: int | None = None) -> subprocess.Popen[bytes]:
        log_level = "warning" if stderr is None else "info"
        arguments = [f"--cluster={self.directory}/cluster.toml", f"--log-level={log_level}"]
        daemon = self.start_process(
            [self.bin_directory / "coflowd", f"--host={host}", *arguments], stderr=stderr
        )
        while self.run_cli("status", host=host).returncode != 0:
            if daemon.poll() is not None:
                raise RuntimeError(f"the daemon of host {host} exited with {daemon.returncode}")
            time.sleep(0.01)
        return daemon

    def restart_daemon(self, host: int, stderr: int | None = None) -> None:
        self.daemons[host].terminate()
        self.daemons[host].wait()
        start = time.monotonic()
        self.daemons[host] = self.start_daemon(host, stderr)
        self.result["start_s"] = round(time.monotonic() - start, 2)

    def start_load(
        self, *arguments: str, sender_count: int = HOST_COUNT - 1
    ) -> tuple[subprocess.Popen[bytes], Path]:
        self.load_count += 1
        path = self.directory / f"load{self.load_count}"
        command = [self.bin_directory / "stall_load", *self.sockets[: 1 + sender_count], *arguments]
        with open(path, "w") as output:
            return self.start_process(command, stdout=output), path

    def run_load(self, *arguments: str, duration_s: float = 300, **options: int) -> None:
        """Runs the interfering job until it ends, or for `duration_s`, and counts its results."""
        start = time.monotonic()
        process, path = self.start_load(*arguments, **options)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(duration_s)
        process.kill()
        results = (result for _, _, result in read_outcomes(path))
        self.result["job"] = collections.Counter(results)
        self.result["job_s"] = round(time.monotonic() - start, 1)

    def fetch_iteration_counts(self, host: int) -> dict[float, float]:
        """Returns the cumulative histogram of the event loop's iteration time."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.metrics_ports[host]}/metrics") as response:
            buckets = ITERATION_BUCKET.findall(response.read().decode())
        return {float(bound): float(count) for bound, count in buckets}

    @contextlib.contextmanager
    def measure_queries(self) -> Iterator[None]:
        """Runs the queries through both APIs while the body runs."""
        initial_counts = [self.fetch_iteration_counts(host) for host in range(HOST_COUNT)]
        loads = {
            "stored": self.start_load("--rate=100"),
            "gather": self.start_load("--rate=100", "--gather"),
        }
        time.sleep(0.1)
        start = time.monotonic()
        yield
        end = max(time.monotonic() + 1, start + MIN_WINDOW_S)  # A release takes effect within 1 s.
        time.sleep(end - time.monotonic() + 2 * QUERY_TIMEOUT_S)
        for api, (process, path) in loads.items():
            process.kill()
            outcomes = read_outcomes(path)
            first_start = min((time for time, _, _ in outcomes), default=start)
            latencies = [
                latency for time, latency, result in outcomes if time < end and result == "complete"
            ]
            # A query that has not ended has no line, and counts as late.
            offered_count = int((end - min(first_start, start)) * 100) + 1
            on_time_count = sum(latency <= QUERY_TIMEOUT_S for latency in latencies)
            self.result[f"{api}_on_time_percent"] = round(100 * on_time_count / offered_count, 2)
            if failures := [result for _, _, result in outcomes if result != "complete"]:
                self.result[f"{api}_failures"] = collections.Counter(failures)
        for name, share in (("p99.9", 0.999), ("max", 1)):
            self.result[f"iteration_{name}_ms"] = [
                find_quantile_ms(initial_counts[host], self.fetch_iteration_counts(host), share)
                for host in range(HOST_COUNT)
            ]
        resident_pages = int(Path(f"/proc/{self.daemons[0].pid}/statm").read_text().split()[1])
        self.result["receiver_memory_mb"] = resident_pages * resource.getpagesize() // 10**6


def read_outcomes(path: Path) -> list[tuple[float, float, str]]:
    rows = (line.split(" ", 2) for line in path.read_text().split("\n")[:-1])
    return [
        (float(start), float(latency), re.sub(r"\d+", "N", result))
        for start, latency, result in rows
    ]


def find_quantile_ms(before: dict[float, float], after: dict[float, float], share: float) -> float:
    """Returns the upper bound of the bucket that holds the quantile of the added values."""
    counts = {bound: count - before.get(bound, 0) for bound, count in after.items()}
    threshold = share * max(counts.values(), default=0)
    return 1000 * min(
        (bound for bound in counts if counts[bound] >= threshold), default=float("inf")
    )


def write_large_file(path: Path, megabytes: int) -> None:
    block = os.urandom(10**6)
    with open(path, "wb") as file:
        for _ in range(megabytes):
            file.write(block)
        os.fsync(file)


def mount_source_file(run: Run) -> Path:
    """Returns a 1 GB file on a FUSE mount. A file in `run.directory` activates each fault."""
    backing_directory, mount_point = run.directory / "backing", run.directory / "mount"
    backing_directory.mkdir()
    mount_point.mkdir()
    write_large_file(backing_directory / "source", 1000)
    run.start_process([sys.executable, FUSE_SCRIPT, backing_directory, mount_point, run.directory])
    run.stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
    time.sleep(2)
    return mount_point / "source"


def run_with_source_fault(run: Run, fault: str) -> None:
    job, _ = run.start_load(
        f"--file={mount_source_file(run)}", "--flows=1", "--timeout-s=600", "--concurrency=1"
    )
    while not list(run.directory.glob("0/blob-*")):
        if job.poll() is not None:
            raise RuntimeError("the job that sends the file has failed")
        time.sleep(0.01)
    with run.measure_queries(), open(run.directory / "mount/source") as file:
        (run.directory / "slow").touch()
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        (run.directory / fault).touch()
        time.sleep(5)
        (run.directory / fault).unlink()


def run_alone(run: Run) -> None:
    with run.measure_queries():
        time.sleep(5)


def run_with_blocked_log(run: Run) -> None:
    _, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    run.restart_daemon(0, stderr=write_end)
    with run.measure_queries():
        for _ in range(1000):
            run.run_cli("reload").check_returncode()


def run_with_top(run: Run) -> None:
    run.run_load("--coflows=42000", "--flows=1", "--timeout-s=1", "--concurrency=100")
    with run.measure_queries():
        for arguments in [[], ["--all"]] * 10:
            run.run_cli("top", "--json", *arguments).check_returncode()
            time.sleep(0.2)


def connect_clients(stack: contextlib.ExitStack, path: str, count: int) -> None:
    for _ in range(count):
        client = stack.enter_context(socket.socket(socket.AF_UNIX))
        client.connect(path)
        client.recv(100)


def run_with_many_descriptors(run: Run) -> None:
    with run.measure_queries():
        connect_clients(run.stack, run.sockets[1], 2000)
        for index in range(29):  # The daemon keeps each file open until the release.
            directory = run.directory / f"files{index}"
            directory.mkdir()
            for name in range(100):
                (directory / str(name)).write_bytes(bytes(70_000))
                job, _ = run.start_load(f"--file={directory}/{name}", *SINGLE_FLOW, "--keep")
                job.wait()
            run.fetch_iteration_counts(1)
            run.run_cli("metrics", host=1).check_returncode()
        run.result["descriptor_count"] = len(os.listdir(f"/proc/{run.daemons[1].pid}/fd"))


SINGLE_FLOW = ["--coflows=1", "--flows=1", "--timeout-s=600"]
MILLION_FLOWS = ["--coflows=1", "--flows=1000000", "--bytes=100", "--timeout-s=600"]


def run_with_disconnects(run: Run) -> None:
    run.run_load(*MILLION_FLOWS, "--keep", sender_count=1)
    with run.measure_queries(), contextlib.ExitStack() as stack:
        connect_clients(stack, run.sockets[1], 100)


def run_with_million_flows(run: Run) -> None:
    with run.measure_queries():
        run.run_load(*MILLION_FLOWS)


def run_with_large_flow(run: Run) -> None:
    write_large_file(run.directory / "source", 4000)
    with run.measure_queries():
        run.run_load(f"--file={run.directory}/source", *SINGLE_FLOW)


def run_after_restart(run: Run) -> None:
    run.run_load(*MILLION_FLOWS, "--keep")
    run.restart_daemon(0)
    run_alone(run)


def run_after_leak(run: Run, *shape: str) -> None:
    run.run_load(*shape, "--timeout-s=1", "--keep", OTHER_UID)
    run_alone(run)
    run.result["doctor"] = re.findall(r"(?m)^(?:warning|failure).*", run.run_cli("doctor").stdout)


def run_with_other_user(run: Run, *arguments: str) -> None:
    with run.measure_queries():
        run.run_load(*arguments, OTHER_UID, duration_s=8)


def run_after_open_flood(run: Run) -> None:
    with run.measure_queries():
        run.run_load("--coflows=200000", "--flows=1", "--timeout-s=600", "--open-only", OTHER_UID)
        time.sleep(3)


def run_with_gather_burst(run: Run) -> None:
    with run.measure_queries():
        shape = ["--coflows=16000", "--concurrency=16000", "--flows=4", "--timeout-s=10"]
        run.run_load("--gather", *shape, OTHER_UID)


CASES: dict[str, Callable[[Run], None]] = {
    "alone": run_alone,
    "slow-source": lambda run: run_with_source_fault(run, "slow"),
    "stalled-source": lambda run: run_with_source_fault(run, "stall"),
    "blocked-log": run_with_blocked_log,
    "top": run_with_top,
    "descriptors": run_with_many_descriptors,
    "disconnects": run_with_disconnects,
    "million-flows": run_with_million_flows,
    "large-flow": run_with_large_flow,
    "restart": run_after_restart,
    "leaked-coflows": lambda run: run_after_leak(
        run, "--coflows=200000", "--flows=1", "--bytes=10", "--concurrency=200"
    ),
    "leaked-flows": lambda run: run_after_leak(
        run, "--coflows=10000", "--flows=400", "--bytes=100", "--concurrency=10"
    ),
    "heavy-user": lambda run: run_with_other_user(
        run, "--weight=1000000", "--bytes=100000", "--concurrency=64"
    ),
    "small-coflow-user": lambda run: run_with_other_user(run, "--flows=4", "--concurrency=2000"),
    "open-flood": run_after_open_flood,
    "gather-burst": run_with_gather_burst,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin_directory", type=Path, help="holds coflowd, coflow and stall_load")
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--data-root", default="/var/tmp", help="holds the data directories")
    options = parser.parse_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {', '.join(unknown_cases)}")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for name in options.cases or CASES:
        with contextlib.ExitStack() as stack:
            run = Run(options, stack)
            CASES[name](run)
            print(name, json.dumps(run.result), flush=True)


if __name__ == "__main__":
    main()
