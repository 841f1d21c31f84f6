#!/usr/bin/python3
"""Runs a search in two tiers and two phases while its shards move and its version changes.

Prints one JSON line for each step. The exit status is 1 if a result differs from that of a single
index, or if a query fails in a step without faults.
"""

import argparse
import contextlib
import json
import pathlib
import random
import signal
import sys
import tempfile
import time

from search_fleet import ZONE_COUNT, Fleet, Process, get_zone, joiner_zones
from search_load import Load

# The roots are on the first hosts, one in each zone. No step kills those.
ROOT_HOSTS = range(ZONE_COUNT)
SHARDS_PER_PROCESS = 2
CHANGE_STEPS = ["change_nothing", "move_shards", "replace_replicas", "replace_aggregators"]
CHANGE_STEPS += ["start_canary", "roll_forward", "roll_back"]
FAULT_STEPS = ["inject_faults", "inject_partitions", "separate_zones", "kill_zone"]
RECOVERY_TIME = 1  # In seconds. No query may fail later after a fault.


def wait_until_ready(processes: list[Process]) -> None:
    for process in processes:
        process.wait_until_ready()


class Operator:
    """The steps. None edits or reloads a file."""

    def __init__(self, fleet: Fleet, load: Load, arguments: argparse.Namespace) -> None:
        self._fleet = fleet
        self._load = load
        self._arguments = arguments
        self._random = random.Random(arguments.seed)
        self._shards: dict[str, list[Process]] = {}
        self._aggregators: list[Process] = []

    def _list_hosts(self, zone: int) -> range:
        return range(ZONE_COUNT + zone, self._fleet.host_count, ZONE_COUNT)

    def _start_shards(self, version: str, weight: int, zones: range) -> list[Process]:
        """Starts one replica of each shard in each of `zones`."""
        processes = []
        for zone in zones:
            hosts = self._list_hosts(zone)
            for index, first_id in enumerate(range(0, self._arguments.shards, SHARDS_PER_PROCESS)):
                ids = list(range(first_id, first_id + SHARDS_PER_PROCESS))
                options = {"shard_ids": ids, "version": version, "weight": weight}
                processes.append(
                    self._fleet.start_process("shard", hosts[index % len(hosts)], **options)
                )
                wait_until_ready(processes[-1:])
        self._shards.setdefault(version, []).extend(processes)
        return processes

    def _start_aggregator(self, partition: int, host: int) -> Process:
        ids = list(range(partition, self._arguments.shards, self._arguments.partitions))
        return self._fleet.start_process(
            "aggregator", host, shard_ids=[partition], searched_ids=ids
        )

    def _set_weight(self, version: str, weight: int) -> None:
        for process in self._shards[version]:
            process.start_update(weight=weight)
        wait_until_ready(self._shards[version])

    def _retire(self, version: str) -> None:
        """The queries that have chosen the version need it for their second phase."""
        self._set_weight(version, 0)
        self._load.wait_for_queries(10 * self._arguments.roots)
        for process in self._shards.pop(version):
            process.stop()

    def _start_other_version(self) -> None:
        if "v3" not in self._shards:
            self._start_shards("v3", 100, range(1))

    def start(self) -> None:
        self._start_shards("v1", 100, range(ZONE_COUNT))
        for partition in range(self._arguments.partitions):
            for zone in range(ZONE_COUNT):
                host = self._random.choice(self._list_hosts(zone))
                self._aggregators.append(self._start_aggregator(partition, host))
        wait_until_ready(self._aggregators)

    def change_nothing(self) -> None:
        pass

    def move_shards(self) -> None:
        """Moves each replica of a shard within its zone. The source follows the target at once."""
        for _ in range(self._arguments.shards):
            shard_id = self._random.randrange(self._arguments.shards)
            holders = [p for p in self._shards["v1"] if shard_id in p.options["shard_ids"]]
            for source in holders:
                target = self._random.choice(
                    [
                        process
                        for process in self._shards["v1"]
                        if get_zone(process.host) == get_zone(source.host) and process != source
                    ]
                )
                target.update(shard_ids=[*target.options["shard_ids"], shard_id])
                source.update(shard_ids=[i for i in source.options["shard_ids"] if i != shard_id])

    def replace_replicas(self) -> None:
        old_processes = [process for process in self._shards["v1"] if get_zone(process.host) == 0]
        self._start_shards("v1", 100, range(1))
        for process in old_processes:
            process.stop()
            self._shards["v1"].remove(process)

    def replace_aggregators(self) -> None:
        """The new ones run on hosts that join."""
        for index, old in enumerate(self._aggregators):
            host = self._fleet.join_host(get_zone(old.host))
            new = self._start_aggregator(old.options["shard_ids"][0], host)
            new.wait_until_ready()
            old.stop()
            self._aggregators[index] = new

    def start_canary(self) -> None:
        self._set_weight("v1", 95)
        self._start_shards("v2", 5, range(1))

    def roll_forward(self) -> None:
        self._start_shards("v2", 5, range(1, ZONE_COUNT))
        self._set_weight("v2", 100)
        self._set_weight("v1", 0)

    def roll_back(self) -> None:
        self._set_weight("v1", 100)
        self._retire("v2")

    def inject_faults(self) -> None:
        """Kills and pauses daemons and processes, while two versions run and shards move."""
        self._start_other_version()
        for _ in range(self._arguments.faults):
            process = self._random.choice([*sum(self._shards.values(), []), *self._aggregators])
            is_daemon, is_kill = (self._random.random() < 0.5 for _ in range(2))
            victim = self._fleet.daemons[process.host] if is_daemon else process.popen
            victim.send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
            others = [other for other in self._shards["v3"] if other.host != process.host]
            if others:
                other = self._random.choice(others)
                ids = [*other.options["shard_ids"], self._random.randrange(self._arguments.shards)]
                other.update(shard_ids=ids, weight=self._random.randrange(200))
            time.sleep(self._random.uniform(0, 0.5))
            if not is_kill:
                victim.send_signal(signal.SIGCONT)
                continue
            victim.wait()
            if is_daemon:
                self._fleet.start_daemon(process.host)
                self._fleet.connect(process.host).close()
            else:
                process.start()
                process.wait_until_ready()
        self._load.wait_for_queries(10 * self._arguments.roots)

    def inject_partitions(self) -> None:
        """Cuts a third of the hosts off while the weights of two versions change."""
        self._start_other_version()
        hosts = range(self._fleet.host_count)
        for _ in range(self._arguments.faults // 4):
            side = self._random.sample(hosts, len(hosts) // 3)
            others = [host for host in hosts if host not in side]
            for host in side:
                self._fleet.set_impairments(
                    host, blocked_destinations=others, blocked_sources=others
                )
            self._set_weight("v3", self._random.randrange(300))
            time.sleep(self._random.uniform(0, 1))
            for host in side:
                self._fleet.set_impairments(host)
            time.sleep(self._random.uniform(0, 1))
        time.sleep(RECOVERY_TIME)

    def separate_zones(self) -> None:
        """Delays the datagrams between two zones by 5 ms each way. It spares the joined hosts."""
        for host in range(self._fleet.host_count):
            nearby = [*range(get_zone(host), self._fleet.host_count, ZONE_COUNT), *joiner_zones]
            self._fleet.set_impairments(host, delay_us=5000, nearby_destinations=nearby)

    def kill_zone(self) -> None:
        for host, daemon in self._fleet.daemons.items():
            if get_zone(host) == 0 and host not in ROOT_HOSTS:
                daemon.kill()
        time.sleep(RECOVERY_TIME)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=pathlib.Path, default="build/bin", help="has coflowd")
    parser.add_argument("--hosts", type=int, default=64, help="at least 6")
    parser.add_argument("--shards", type=int, default=80, help="an even number, at least 4")
    parser.add_argument("--partitions", type=int, default=4, help="the shards of the first tier")
    parser.add_argument("--roots", type=int, default=6, help="the queries that can run at once")
    parser.add_argument("--rate", type=float, default=100, help="queries a second")
    parser.add_argument("--timeout", type=float, default=0.3, help="of each phase, in seconds")
    parser.add_argument("--queries", type=int, default=500, help="after each step's changes")
    parser.add_argument("--faults", type=int, default=40, help="the count of kills and pauses")
    steps = CHANGE_STEPS + FAULT_STEPS
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps, help="in this order")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    load = Load(arguments.shards, arguments.partitions, arguments.timeout)
    with (
        tempfile.TemporaryDirectory() as directory,
        Fleet(arguments.bin, pathlib.Path(directory), arguments.hosts) as fleet,
        contextlib.closing(load),  # Before the fleet, whose end would fail its queries.
    ):
        fleet.start_daemons(is_shaped=True)
        operator = Operator(fleet, load, arguments)
        operator.start()
        for index in range(arguments.roots):
            client = fleet.enter_context(fleet.connect(ROOT_HOSTS[index % ZONE_COUNT]))
            load.start_root(client, arguments.rate / arguments.roots, arguments.seed * 1000 + index)
        has_failed = False
        for name in arguments.steps:
            getattr(operator, name)()
            during = load.take_counts()
            load.wait_for_queries(arguments.queries)
            after = load.take_counts()
            row = {"step": name, "during": during, "after": after}
            print(json.dumps(row | {"examples": load.examples[:3]}), flush=True)
            load.examples.clear()
            has_failed |= during["wrong"] + after["wrong"] + after["failed"] > 0
            has_failed |= during["failed"] > 0 and name not in FAULT_STEPS
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
