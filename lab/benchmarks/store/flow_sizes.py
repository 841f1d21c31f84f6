#!/usr/bin/env python3
"""Measures durable shuffles with flows of several sizes, on daemons that share one disk.

Each line has the payload rate, the bytes that the daemons wrote for each byte of payload (two
copies need 2), and their write rate against that of one sequential writer with O_DIRECT.
"""

import argparse
import itertools
import json
import mmap
import os
import subprocess
import tempfile
import time
from pathlib import Path

HOST_COUNT = 4
MIB = 1 << 20


def measure_disk_rate(directory: Path, byte_count: int) -> float:
    path = directory / "sequential"
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    buffer = mmap.mmap(-1, 8 * MIB)
    buffer.write(os.urandom(len(buffer)))
    start_s = time.monotonic()
    for _ in range(byte_count // len(buffer)):
        os.write(descriptor, buffer)
    os.fdatasync(descriptor)
    duration_s = time.monotonic() - start_s
    os.close(descriptor)
    path.unlink()
    return byte_count / duration_s


def write_trace(path: Path, flow_bytes: int, byte_count: int) -> None:
    pairs = itertools.cycle(itertools.permutations(range(HOST_COUNT), 2))
    rows = [
        f"0,0,60000000,{sender},{receiver},{flow_bytes}"
        for sender, receiver in itertools.islice(pairs, byte_count // flow_bytes)
    ]
    path.write_text("\n".join(["coflow,start_us,deadline_us,sender,receiver,bytes", *rows]))


def count_written_bytes(cluster_directory: Path) -> int:
    total = 0
    for path in cluster_directory.glob("host*/pid"):
        lines = Path(f"/proc/{path.read_text().split()[0]}/io").read_text().splitlines()
        total += int(dict(line.split(": ") for line in lines)["write_bytes"])
    return total


def measure_shuffle(coflow: Path, directory: Path, flow_bytes: int, byte_count: int) -> str:
    def run_coflow(arguments: str) -> dict:
        return json.loads(subprocess.check_output([coflow, *arguments.split(), "--json"]))

    disk_rate = measure_disk_rate(directory, byte_count)
    trace, cluster = directory / "trace.csv", directory / "cluster"
    write_trace(trace, flow_bytes, byte_count)
    run_coflow(
        f"cluster up --hosts {HOST_COUNT} --link-mbps 40000 --no-shaping --mtu 9000"
        f" --directory {cluster}"
    )
    try:
        result = run_coflow(f"bench --attach --cluster {cluster}/cluster.toml --trace {trace}")
        written_bytes = count_written_bytes(cluster)
    finally:
        run_coflow(f"cluster down --remove --directory {cluster}")
    duration_s = result["latency_ms"]["max"] / 1e3
    disk_share = 2 * byte_count / duration_s / disk_rate
    return (
        f"{flow_bytes >> 10:6} KiB: {byte_count / duration_s / 1e6:5.0f} MB/s,"
        f" writes {written_bytes / byte_count:.2f} times the payload;"
        f" two copies at {disk_share:.0%} of {disk_rate / 1e6:.0f} MB/s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flow_kib", type=int, nargs="*", default=[16, 256, 16384])
    parser.add_argument("--coflow", type=Path, default="build/bin/coflow")
    parser.add_argument("--total-mib", type=int, default=1536)
    parser.add_argument("--directory", default="/var/tmp", help="on the disk to measure")
    options = parser.parse_args()
    for flow_kib in options.flow_kib:
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            line = measure_shuffle(
                options.coflow, Path(name), flow_kib << 10, options.total_mib * MIB
            )
            print(line, flush=True)


if __name__ == "__main__":
    main()
