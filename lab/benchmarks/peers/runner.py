"""What the comparison scripts share: running programs and daemons, and printing results."""

import argparse
import json
import os
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Result = dict[str, Any]

DAEMON_START_TIMEOUT_S = 120
DAEMON_STOP_TIMEOUT_S = 30
RUN_TIMEOUT_S = 1800
IDLE_TICKS_PER_SECOND = 20


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--bin",
        type=Path,
        help="directory of the built programs",
        default=Path(__file__).resolve().parents[3] / "build" / "bin",
    )
    parser.add_argument(
        "--directory",
        default="/var/tmp",
        help="parent of the temporary files; must be on a disk, not a tmpfs",
    )
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each system")
    return parser


@contextmanager
def create_directory(parent: str | Path) -> Iterator[Path]:
    """Yields a temporary directory. From here on, SIGTERM also runs every cleanup."""
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="coflow-peers-", dir=parent) as name:
        yield Path(name)


def run_program(*command: object) -> Result:
    """Returns the JSON object that the command prints, even if it then exits with an error."""
    process = subprocess.run(
        [str(part) for part in command],
        stdout=subprocess.PIPE,
        text=True,
        timeout=RUN_TIMEOUT_S,
        check=False,
    )
    if not process.stdout:
        raise SystemExit(f"{command[0]} printed no result and exited with {process.returncode}")
    result = json.loads(process.stdout)
    if "error" in result:
        raise SystemExit(f"{command[0]} failed: {result['error']}")
    return {**result, "exit_code": process.returncode}


def print_result(result: Result) -> Result:
    print(
        json.dumps(
            {
                key: round(value, 4) if isinstance(value, float) else value
                for key, value in result.items()
            }
        ),
        flush=True,
    )
    return result


def compute_median(results: Sequence[Result], key: str) -> float:
    return float(statistics.median(result[key] for result in results))


def divide(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def create_certificate(directory: Path) -> list[object]:
    """Returns the --certificate and --key arguments for a new self-signed certificate."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-days",
            "1",
            "-subj",
            "/CN=localhost",
            "-addext",
            "subjectAltName=DNS:localhost",
            "-keyout",
            key,
            "-out",
            certificate,
        ],
        check=True,
        capture_output=True,
    )
    return ["--certificate", certificate, "--key", key]


@dataclass(frozen=True)
class Daemons:
    cluster_file: Path
    socket_paths: list[Path]
    process_ids: list[int]


def wait_for_daemon(process: subprocess.Popen[bytes], socket_path: Path, log_path: Path) -> None:
    limit = time.monotonic() + DAEMON_START_TIMEOUT_S
    while process.poll() is None and time.monotonic() < limit:
        with socket.socket(socket.AF_UNIX) as client:
            if client.connect_ex(str(socket_path)) == 0:
                return
        time.sleep(0.05)
    raise SystemExit(f"coflowd is not listening on {socket_path}:\n{log_path.read_text()}")


def count_cpu_ticks(process_ids: Sequence[int]) -> int:
    """Sums utime and stime, which are fields 14 and 15 of /proc/PID/stat."""
    stats = (Path(f"/proc/{process_id}/stat").read_text() for process_id in process_ids)
    return sum(int(ticks) for stat in stats for ticks in stat.rpartition(")")[2].split()[11:13])


def wait_until_idle(process_ids: Sequence[int]) -> None:
    """Waits for the daemons to finish their handshakes."""
    for _ in range(DAEMON_START_TIMEOUT_S):
        ticks_before = count_cpu_ticks(process_ids)
        time.sleep(1)
        if count_cpu_ticks(process_ids) - ticks_before <= IDLE_TICKS_PER_SECOND:
            return
    raise SystemExit(f"the daemons are still busy after {DAEMON_START_TIMEOUT_S} s")


def list_thread_ids(process_id: int) -> list[int]:
    return [int(thread.name) for thread in Path(f"/proc/{process_id}/task").iterdir()]


def set_process_cpus(process_id: int, cpus: Sequence[int]) -> None:
    for thread_id in list_thread_ids(process_id):
        os.sched_setaffinity(thread_id, cpus)


@contextmanager
def create_cluster(
    bin_directory: Path, parent: Path, addresses: Sequence[str], settings: Result
) -> Iterator[Path]:
    """Yields a temporary cluster file with a key, and one host for each "address:port"."""
    with create_directory(parent) as directory:
        cluster_file = directory / "cluster.toml"
        hosts = range(len(addresses))
        cluster_file.write_text(
            "".join(f"{key} = {value}\n" for key, value in settings.items())
            + "".join(
                f'[[hosts]]\nid = {host}\nname = "host{host}"\naddress = "{addresses[host]}"\n'
                f'data_directory = "{host}"\nsocket_path = "{host}.sock"\n'
                for host in hosts
            )
        )
        subprocess.run(
            [bin_directory / "coflow", "key", "generate", directory / "cluster.key"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        yield cluster_file


@contextmanager
def run_daemons(
    bin_directory: Path,
    parent: Path,
    addresses: Sequence[str],
    settings: Result,
    namespaces: Sequence[str] = (),
) -> Iterator[Daemons]:
    """Runs one coflowd, with its own shaping off, for each "address:port"."""
    with create_cluster(bin_directory, parent, addresses, settings) as cluster_file:
        directory = cluster_file.parent
        hosts = range(len(addresses))
        socket_paths = [directory / f"{host}.sock" for host in hosts]
        processes = []
        try:
            for host in hosts:
                prefix = ["nsenter", f"--net={namespaces[host]}"] if namespaces else []
                with (directory / f"{host}.log").open("wb") as log:
                    processes.append(
                        subprocess.Popen(
                            [
                                *prefix,
                                bin_directory / "coflowd",
                                "--cluster",
                                cluster_file,
                                "--host",
                                f"host{host}",
                            ],
                            stdout=log,
                            stderr=log,
                        )
                    )
            for host in hosts:
                wait_for_daemon(processes[host], socket_paths[host], directory / f"{host}.log")
            wait_until_idle([process.pid for process in processes])
            yield Daemons(cluster_file, socket_paths, [process.pid for process in processes])
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.wait(DAEMON_STOP_TIMEOUT_S)
