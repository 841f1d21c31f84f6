#!/usr/bin/env python3
"""Runs a local search cluster under load, in which one cause makes the queries slow.

`run` plants a random cause on a random host, says how to reach the cluster, and keeps it running
until it is interrupted or `--duration` has passed. `reveal` prints the cause and its host.
docs/slow-queries.md describes how to find them.
"""

import argparse
import contextlib
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import time
from typing import Any

CAUSES = ("slow_handler", "full_queue", "slow_link", "paused_host", "slow_caller")
LEAD_COUNT = 3
PAUSE_SECONDS = 0.06
LINK_IMPAIRMENTS = ({"delay_us": 20_000}, {"path_mbps": 5}, {"loss": 0.2})
ANSWER_FILE_NAME = "answer.json"


class Host:
    """A daemon, and the planted_job beside it."""

    def __init__(self, entry: dict[str, Any], job: "subprocess.Popen[str]") -> None:
        self.id: int = entry["id"]
        self.name: str = entry["name"]
        self.daemon_process_id: int = entry["pid"]
        self.job = job

    def execute(self, *words: object) -> None:
        assert self.job.stdin is not None and self.job.stdout is not None
        print(*words, file=self.job.stdin, flush=True)
        if not self.job.stdout.readline():
            sys.exit(f"the job of {self.name} has exited; see its log")


def pause_processes(process_ids: list[int]) -> None:
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def start_hosts(options: argparse.Namespace, stack: contextlib.ExitStack) -> list[Host]:
    programs = options.build_directory / "bin"
    cluster_command = [programs / "coflow", "cluster"]
    directory_option = ["--directory", options.directory]
    host_count = LEAD_COUNT + options.shard_count + 1
    output = subprocess.check_output(
        [*cluster_command, "up", *directory_option, "--json", f"--hosts={host_count}"]
        + ["--link-mbps=1000"]
    )
    down_command = [*cluster_command, "down", *directory_option, "--remove"]
    stack.callback(subprocess.run, down_command, stdout=subprocess.DEVNULL)
    stack.callback((options.directory / ANSWER_FILE_NAME).unlink, missing_ok=True)
    hosts = []
    for entry in json.loads(output)["hosts"]:
        log_path = options.directory / f"{entry['name']}-queries.log"
        stack.callback(log_path.unlink)
        job = subprocess.Popen(
            [programs / "planted_job", entry["socket"]],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=stack.enter_context(log_path.open("w")),
            text=True,
        )
        stack.enter_context(job)
        stack.callback(job.kill)
        hosts.append(Host(entry, job))
        if entry["id"] == 0:
            print(f"export COFLOW_SOCKET={entry['socket']}")
    return hosts


def plant_cause(cause: str, host: Host, batch_host: Host, generator: random.Random) -> list[int]:
    """Returns the processes that are to be paused repeatedly."""
    if cause == "slow_handler":
        host.execute("handler_us", generator.randint(20_000, 30_000))
    elif cause == "full_queue":
        batch_host.execute("flood", host.id, host.id - LEAD_COUNT, generator.randint(50, 70))
    elif cause == "slow_link":
        host.execute("impair", json.dumps(generator.choice(LINK_IMPAIRMENTS)))
    elif cause == "paused_host":
        return [host.daemon_process_id, host.job.pid]
    elif cause == "slow_caller" and generator.random() < 0.5:
        host.execute("callback_us", generator.randint(4000, 5000))
    elif cause == "slow_caller":
        return [host.job.pid]
    return []


def run_cluster(options: argparse.Namespace) -> None:
    generator = random.Random(options.seed)
    cause = options.cause or generator.choice(CAUSES)
    replica_count = options.replica_count or generator.randint(1, 2)
    with contextlib.ExitStack() as stack:
        *hosts, batch_host = start_hosts(options, stack)
        leads, servers = hosts[:LEAD_COUNT], hosts[LEAD_COUNT:]
        for index, server in enumerate(servers):
            server.execute(
                "serve", *{(index + step) % len(servers) for step in range(replica_count)}
            )
        for lead in leads:
            lead.execute("call", options.rate, len(servers))
        time.sleep(1)
        host = generator.choice(leads if cause == "slow_caller" else servers)
        paused_process_ids = plant_cause(cause, host, batch_host, generator)
        answer = {"cause": cause, "host": host.name, "replica_count": replica_count}
        (options.directory / ANSWER_FILE_NAME).write_text(json.dumps(answer))
        print(
            f'The cause is planted. The callers of "search" run on host0 to host{LEAD_COUNT - 1},',
            f"and log slow queries in {options.directory}/HOST-queries.log.",
            flush=True,
        )
        end_time = time.monotonic() + options.duration
        while time.monotonic() < end_time:
            time.sleep(generator.uniform(0.1, 0.3))
            pause_processes(paused_process_ids)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("run", "reveal"))
    parser.add_argument(
        "--directory", type=pathlib.Path, default=f"/tmp/coflow-planted-{os.geteuid()}"
    )
    parser.add_argument(
        "--build-directory", type=pathlib.Path, default=pathlib.Path(__file__).parents[2] / "build"
    )
    parser.add_argument("--cause", choices=(*CAUSES, "none"), help="default: random")
    parser.add_argument("--replica-count", type=int, choices=(1, 2), help="default: random")
    parser.add_argument("--shard-count", type=int, default=8, help="one host for each")
    parser.add_argument("--rate", type=int, default=40, help="queries a second of each caller")
    parser.add_argument("--duration", type=float, default=600, help="in seconds")
    parser.add_argument("--seed", type=int, help="default: random")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    if options.command == "reveal":
        answer_path = options.directory / ANSWER_FILE_NAME
        if not answer_path.exists():
            sys.exit(f"no cluster with a planted cause runs in {options.directory}")
        print(answer_path.read_text())
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        run_cluster(options)


if __name__ == "__main__":
    main()
