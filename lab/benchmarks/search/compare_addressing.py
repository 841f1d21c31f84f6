#!/usr/bin/python3
"""Prints the CPU time of a gather by shard id, and of the same gather by host, in microseconds.

The lead is the last host, and serves nothing. The two kinds alternate.
"""

import argparse
import pathlib
import resource
import subprocess
import tempfile
from collections.abc import Iterable

from search_fleet import Fleet


def sum_cpu_seconds(processes: Iterable[subprocess.Popen[bytes]]) -> float:
    paths = (path for p in processes for path in pathlib.Path(f"/proc/{p.pid}/task").iterdir())
    return sum(int((path / "schedstat").read_text().split()[0]) for path in paths) / 1e9


def get_caller_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def start_servers(fleet: Fleet, arguments: argparse.Namespace) -> list[subprocess.Popen[bytes]]:
    servers = []
    for host in range(arguments.hosts):
        ids = [id for id in range(arguments.shards) if (host - id) % arguments.hosts < 3]
        for options in (["hosts"], ["ids", "--shard-ids", ",".join(map(str, ids))]):
            command = [arguments.bin / "coflow", "serve", "--socket", fleet.get_socket_path(host)]
            server = subprocess.Popen([*command, *options], stdout=subprocess.PIPE)
            fleet.callback(server.kill)
            assert server.stdout and server.stdout.readline()
            servers.append(server)
    return servers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=pathlib.Path, default="build/bin", help="has coflowd")
    parser.add_argument("--hosts", type=int, default=120)
    parser.add_argument("--shards", type=int, default=120)
    parser.add_argument("--gathers", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--zones", action="store_true", help="gathers by id then stay in one zone")
    arguments = parser.parse_args()
    lead = arguments.hosts
    with (
        tempfile.TemporaryDirectory() as directory,
        Fleet(arguments.bin, pathlib.Path(directory), lead + 1) as fleet,
    ):
        fleet.start_daemons(has_zones=arguments.zones)
        others = [*start_servers(fleet, arguments), *(fleet.daemons[host] for host in range(lead))]

        def read_times() -> list[float]:
            lead_seconds = sum_cpu_seconds([fleet.daemons[lead]])
            return [get_caller_cpu_seconds(), lead_seconds, sum_cpu_seconds(others)]

        print("kind   caller    lead  shards")
        for kind in ["ids", "hosts"] * arguments.rounds:
            counts = map(str, (arguments.shards, arguments.hosts, arguments.gathers))
            command = [arguments.bin / "addressing_bench", fleet.get_socket_path(lead), kind]
            start_times = read_times()
            subprocess.run([*command, *counts], check=True)
            times = [end - start for start, end in zip(start_times, read_times())]
            print(f"{kind:5}", *(f"{time / arguments.gathers * 1e6:7.1f}" for time in times))


if __name__ == "__main__":
    main()
