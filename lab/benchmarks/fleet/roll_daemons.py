#!/usr/bin/env python3
"""Runs one machine's daemons, and upgrades them in the order of their ids; see README.md."""

import argparse
import subprocess
import time
import tomllib
from pathlib import Path

from run_steps import sleep_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="with each host's paths")
    parser.add_argument("--machine", required=True, help="this machine's name in that file")
    parser.add_argument("--old", type=Path, required=True, help="the first coflowd")
    parser.add_argument("--new", type=Path, required=True, help="the coflowd that replaces it")
    parser.add_argument("--start-at", type=float, required=True, help="Unix time for host 0")
    parser.add_argument("--interval-s", type=float, default=1, help="between two hosts")
    parser.add_argument("--stop-at", type=float, required=True, help="Unix time of the end")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    hosts = [
        host
        for host in tomllib.loads(options.cluster.read_text())["hosts"]
        if host["address"].rpartition(":")[0] == options.machine
    ]

    def start_daemon(program: Path, host: dict) -> subprocess.Popen:
        return subprocess.Popen([program, "--cluster", options.cluster, "--host", host["name"]])

    daemons = [start_daemon(options.old, host) for host in hosts]
    try:
        for index, host in enumerate(hosts):
            sleep_until(options.start_at + host["id"] * options.interval_s)
            stop_time_s = time.monotonic()
            daemons[index].terminate()
            status = daemons[index].wait()
            daemons[index] = start_daemon(options.new, host)
            print(f"{host['name']} exited with {status} in {time.monotonic() - stop_time_s:.2f} s")
        sleep_until(options.stop_at)
    finally:
        for daemon in daemons:
            daemon.terminate()
        print("exit statuses:", [daemon.wait() for daemon in daemons])


if __name__ == "__main__":
    main()
