#!/usr/bin/env python3
"""Measures on real daemons how long the copies of a lost disk take to be rebuilt under load.

Host 1 has received flows of 0 to 2.5 MB, and holds second copies of as many. It then returns with
an empty disk, or stays away, while every host sends stored coflows with a timeout of 300 ms. The
repair has ended when the gauges of all hosts say so. To prove that, another host then loses its
disk, and every flow is read back. Needs the Python package on PYTHONPATH.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import coflow

VICTIM, SECOND_VICTIM = 1, 2
LOAD_FLOW_BYTES = 30_000
# The share of a link's rate that is payload, with an MTU of 1,500.
PAYLOAD_SHARE = 0.92
# A host is declared lost after nine tenths of host_loss_timeout.
SILENCE_SECONDS = 27
VERBOSE_METRICS = [
    "catching_up",
    "unrepaired_flows",
    "flows_recovered",
    "copies_rebuilt",
    "payload_bytes_received",
    "link_bytes_received",
    "link_datagrams_received",
    "link_ingress_port_drops",
    "ingress_bottleneck",
    "cpu_ns",
]
# A spec, its receiver and the bytes of its flows.
StoredCoflow = tuple[coflow.Spec, int, list[bytes]]


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.program = options.program
        self.directory = directory
        result = self.control(
            "up", "--hosts", str(options.hosts), "--link-mbps", str(options.link_mbps)
        )
        self.sockets: list[str] = [host["socket"] for host in result["hosts"]]

    def control(self, *arguments: str) -> Any:
        command = [self.program, "cluster", *arguments, "--directory", self.directory, "--json"]
        return json.loads(subprocess.check_output(command))

    def get_metrics(self, host: int) -> dict[str, int]:
        command = [self.program, "status", "--json", "--socket", self.sockets[host]]
        info = json.loads(subprocess.check_output(command))
        return dict(info["node"] | info["link"] | info["process"])

    def wait_for_repair(self, hosts: list[int], start_time: float, is_verbose: bool) -> float:
        """Returns the seconds from `start_time` until no host has an unrepaired flow."""
        for host in hosts * 2:
            while True:
                metrics = self.get_metrics(host)
                if is_verbose:
                    values = {name: metrics[name] for name in VERBOSE_METRICS}
                    print(f"{time.monotonic() - start_time:.2f} s, host {host}: {values}")
                if metrics["catching_up"] + metrics["unrepaired_flows"] == 0:
                    break
                time.sleep(0.1)
        return time.monotonic() - start_time


def store_flows(cluster: Cluster, options: argparse.Namespace) -> list[StoredCoflow]:
    rng = random.Random(options.seed)
    clients = [coflow.Client(path) for path in cluster.sockets]
    stored: list[StoredCoflow] = []
    while sum(sum(map(len, payloads)) for _, _, payloads in stored) < options.stored_mb * 1e6:
        other = rng.choice([host for host in range(options.hosts) if host != VICTIM])
        sender, receiver = rng.choice([(VICTIM, other), (other, VICTIM)])
        limits = rng.choices([0, 1500, 40_000, 300_000, 2_500_000], [4, 55, 35, 5, 1], k=3)
        payloads = [rng.randbytes(rng.randint(0, limit)) for limit in limits]
        flows = [coflow.ExpectedFlow(index, receiver, sender) for index in range(len(payloads))]
        spec = clients[other].create_spec(len(stored), flows, timeout=60)
        clients[other].open(spec, flows)
        for flow_id, payload in enumerate(payloads):
            clients[sender].send(spec, flow_id, payload, receiver)
        clients[other].wait(spec)
        stored.append((spec, receiver, payloads))
    for client in clients:
        client.close()
    return stored


async def run_query(clients: dict[int, coflow.AsyncClient], lead: int, coflow_id: int) -> None:
    senders = [host for host in clients if host != lead]
    flows = [coflow.ExpectedFlow(host, lead, host) for host in senders]
    with contextlib.suppress(coflow.CoflowError):
        spec = clients[lead].create_spec(coflow_id, flows, timeout=0.3)
        await clients[lead].open(spec, flows)
        sends = [clients[host].send(spec, host, bytes(LOAD_FLOW_BYTES)) for host in senders]
        await asyncio.gather(*sends, return_exceptions=True)
        await clients[lead].release(spec)


async def generate_load(sockets: dict[int, str], lead: int, bytes_per_second: float) -> None:
    clients = {host: await coflow.AsyncClient.connect(path) for host, path in sockets.items()}
    rng = random.Random(lead)
    next_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while True:
            next_time += rng.expovariate(bytes_per_second / LOAD_FLOW_BYTES / (len(sockets) - 1))
            await asyncio.sleep(next_time - time.monotonic())
            tasks.create_task(run_query(clients, lead, rng.getrandbits(48)))


def run_load(sockets: dict[int, str], lead: int, bytes_per_second: float) -> None:
    asyncio.run(generate_load(sockets, lead, bytes_per_second))


def measure_repair(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    stored = store_flows(cluster, options)
    hosts = [VICTIM] * options.returns + [h for h in range(options.hosts) if h != VICTIM]
    link_rate = options.link_mbps * 1e6 / 8 * PAYLOAD_SHARE
    sockets = {host: cluster.sockets[host] for host in hosts}
    context = multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as stack:
        for lead in hosts:
            job = context.Process(target=run_load, args=(sockets, lead, options.load * link_rate))
            job.start()
            stack.callback(job.kill)
        time.sleep(3)
        start_time = time.monotonic() + SILENCE_SECONDS
        cluster.control("fault", "empty-disk", str(VICTIM))
        if options.returns:
            start_time = time.monotonic()
            cluster.control("fault", "empty-disk", str(VICTIM), "--heal")
        else:
            time.sleep(max(0, start_time - time.monotonic()))
        seconds = cluster.wait_for_repair(hosts, start_time, options.verbose)
    cluster.control("fault", "empty-disk", str(SECOND_VICTIM))
    for host in [SECOND_VICTIM] + [VICTIM] * (not options.returns):
        cluster.control("fault", "empty-disk", str(host), "--heal")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(coflow.Client(path)) for path in cluster.sockets]
        is_intact = all(
            list(map(bytes, clients[receiver].read(spec).flows.values())) == payloads
            for spec, receiver, payloads in stored
        )
    # Without the host, all others share the work.
    size = sum(sum(map(len, payloads)) for _, _, payloads in stored)
    leftover_rate = link_rate * (1 - options.load) * (1 if options.returns else len(hosts))
    return {
        "flow_count": sum(len(payloads) for _, _, payloads in stored),
        "bytes": size,
        "seconds": round(seconds, 2),
        "limit_seconds": round(2 + size / leftover_rate, 2),
        "is_intact": is_intact,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--program", type=Path, default=Path("build/bin/coflow"))
    add_option("--directory", default="/var/tmp", help="parent of the temporary files")
    add_option("--hosts", type=int, default=5)
    add_option("--link-mbps", type=float, default=200)
    add_option("--load", type=float, default=0.3, help="the queries' share of each port")
    add_option("--stored-mb", type=float, default=60, help="of flows and copies on the lost disk")
    add_option("--stays-away", dest="returns", action="store_false", help="the host is lost")
    add_option("--seed", type=int, default=1)
    add_option("--verbose", action="store_true", help="print each sample of the gauges")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = Cluster(options, Path(directory) / "cluster")
        try:
            print(json.dumps(measure_repair(cluster, options)))
        finally:
            cluster.control("down")


if __name__ == "__main__":
    main()
