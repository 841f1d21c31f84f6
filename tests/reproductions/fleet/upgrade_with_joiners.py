#!/usr/bin/python3
"""12 hosts are upgraded from 0.6.0 one at a time, while a joiner gathers from the upgraded ones.

Gathers by host and stored coflows must work between all listed hosts, and no host of 0.6.0 may get a
datagram that it cannot read. --control registers no shard id and starts no joiner.
"""

import argparse
import contextlib
import signal
from pathlib import Path
from typing import Any

from fleet import Fleet, StoredHistory, coflow, run_scenario

HOST_COUNT = 12
DROP_COUNTERS = ("malformed_datagrams", "link_unauthenticated_datagrams")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True, help="of 0.6.0")


async def handle_request(request: Any) -> bytes:
    return b"%d" % request.shard_id


async def has_every_reply(client: Any, service: str, count: int, **shards: Any) -> bool:
    replies = sorted([reply async for reply in client.gather(service, timeout=5, **shards)])
    return [reply.payload for reply in replies] == [b"%d" % index for index in range(count)]


async def join_through(fleet: Fleet, host: int) -> Any:
    seed = f"{fleet.get_address(host)}:18000"
    return await coflow.AsyncClient.join_cluster(seed, fleet.directory / "cluster.key")


async def check_upgrade(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts, arguments.latest_build_directory.resolve())
    await fleet.wait_for_repair(60)
    problems = []
    with contextlib.suppress(coflow.UnavailableError):
        (await join_through(fleet, 0)).close()
        problems.append("a host has joined through release 0.6.0")
    for host in fleet.hosts:
        await (await fleet.get_client(host)).serve("by-host", handle_request)
    joiner = None
    for host in fleet.hosts:
        await fleet.stop_hosts([host], signal.SIGTERM)
        await fleet.start_hosts([host])
        await fleet.wait_for_repair(60)
        client = await fleet.get_client(host)
        await client.serve("by-host", handle_request)
        if not arguments.control:
            await client.serve("by-id", handle_request, shard_ids=[host])
            joiner = joiner or await join_through(fleet, 0)
            for lead in (joiner, client):
                if not await has_every_reply(lead, "by-id", host + 1, shard_ids=range(host + 1)):
                    problems.append(f"host {lead.host_id} lacks shards after host {host}")
        for lead in (client, await fleet.get_client(HOST_COUNT - 1)):
            if not await has_every_reply(lead, "by-host", HOST_COUNT, shards=fleet.hosts):
                problems.append(f"host {lead.host_id} lacks hosts after host {host}")
        if failed_hosts := await history.probe_hosts(fleet.hosts, f"host {host}", timeout_s=10):
            problems.append(f"hosts {failed_hosts} failed after the upgrade of host {host}")
        for old_host in fleet.hosts[host + 1 :]:
            metrics = await fleet.get_metrics(old_host)
            if names := [name for name in DROP_COUNTERS if metrics[name] > 0]:
                problems.append(f"host {old_host} has {names} after host {host}")
    if joiner:
        joiner.close()
    return problems


run_scenario(lambda _: Fleet(range(HOST_COUNT)), check_upgrade, __doc__, add_arguments)
