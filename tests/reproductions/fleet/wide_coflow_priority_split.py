#!/usr/bin/python3
"""B8, S16 (P3): a sender of a wide short coflow learns of a demotion over 200 ms after a heal.

K2073. The lead receives 34 flows within 1 s, and one is too large for that, so the coflow is demoted
at once. One host has a flow that needs grants, and 80% of its datagrams are lost for some time. The
script measures the time from the heal until that host has the demotion. About one trial in nine fails.

By default Open lists no sender. With `--listing other` it lists another sender for that flow, as for
a retried task. --control lists every sender correctly.
"""

import argparse
import asyncio
import itertools
import subprocess
import time

from fleet import Fleet, SetupError, StoredHistory, coflow, log_step, run_scenario
from traffic_meter import use_tmpfs

HOST_COUNT = 36
LEAD, OTHER_SENDER, LOSSY_SENDER = range(3)
SENDERS = range(2, HOST_COUNT)
MAX_SPLIT_MS = 200
FIREWALL_RULES = """
table inet faults {
  set lossy { type ipv4_addr; flags timeout; }
  chain input {
    type filter hook input priority 0;
    ip saddr @lossy numgen random mod 100 < LOSS_PERCENT drop
  }
}
"""
COFLOW_IDS = itertools.count(10_000)


class SlowFleet(Fleet):
    def write_cluster_file(self) -> None:
        super().write_cluster_file()
        path = self.directory / "cluster.toml"
        path.write_text("link_mbps = 100\n" + path.read_text())


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--listing", choices=["other", "none"], default="none")
    parser.add_argument("--loss-percent", type=int, default=80, help="during the outage")
    parser.add_argument("--outage-ms", type=int, nargs="+", default=range(560, 700, 3))


def create_fleet(_: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return SlowFleet(range(HOST_COUNT))


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


async def get_status(client: coflow.AsyncClient, spec: coflow.Spec) -> str:
    reports = await client.find_coflows()
    return next((str(r.update.status) for r in reports if r.spec.id == spec.id), "absent")


async def measure_split(fleet: Fleet, arguments: argparse.Namespace, outage_ms: int) -> int:
    """Returns the time from the heal until the sender is no longer pending, in milliseconds."""
    clients = {host: await fleet.get_client(host) for host in fleet.hosts}
    listed_senders = [None] * len(SENDERS)
    if arguments.control or arguments.listing == "other":
        listed_senders = [LOSSY_SENDER if arguments.control else OTHER_SENDER, *SENDERS[1:]]
    flows = [coflow.ExpectedFlow(index, LEAD, host) for index, host in enumerate(listed_senders)]
    payloads = [bytes(200_000), bytes(20_000_000), *[bytes(1000)] * (len(flows) - 2)]
    element = f"{fleet.get_address(LOSSY_SENDER)} timeout {outage_ms}ms"
    run_nft(f"add element inet faults lossy {{ {element} }}")
    heal_time = time.monotonic() + outage_ms / 1000  # No earlier than the real one.
    spec = clients[LEAD].create_spec(next(COFLOW_IDS), flows, timeout=1.0)
    if spec.is_shed:
        return -1
    await clients[LEAD].open(spec, flows)
    sends = [
        clients[sender].send(spec, flow_id, payloads[flow_id], LEAD)
        for flow_id, sender in enumerate(SENDERS)
    ]
    await asyncio.sleep(heal_time - time.monotonic())
    is_demoted = await get_status(clients[SENDERS[1]], spec) == "demoted"
    last_pending_time = heal_time
    while True:
        query_time = time.monotonic()
        if await get_status(clients[LOSSY_SENDER], spec) != "pending":
            break
        last_pending_time = query_time
        await asyncio.sleep(0.003)
    await asyncio.gather(*(asyncio.wait_for(send, 20) for send in sends), return_exceptions=True)
    await clients[LEAD].release(spec)
    return round(1000 * (last_pending_time - heal_time)) if is_demoted else -1


async def check_splits(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(60):
        raise SetupError("the cluster is not healthy")
    run_nft(FIREWALL_RULES.replace("< LOSS_PERCENT", f"<= {arguments.loss_percent - 1}"))
    splits = []
    for outage_ms in arguments.outage_ms:
        await history.run_coflow(LEAD, [(sender, LEAD) for sender in SENDERS])
        splits.append((outage_ms, await measure_split(fleet, arguments, outage_ms)))
    log_step(f"(outage, split) in ms; -1 if there was no demotion: {splits}")
    if all(split_ms < 0 for _, split_ms in splits):
        raise SetupError("no coflow was demoted before the heal")
    return [
        f"a sender was pending {split_ms} ms after an outage of {outage_ms} ms"
        for outage_ms, split_ms in splits
        if split_ms > MAX_SPLIT_MS
    ]


run_scenario(create_fleet, check_splits, __doc__, add_options)
