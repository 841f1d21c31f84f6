#!/usr/bin/python3
"""K1410: a planned move among running hosts fails no gather, also after many joiners have been killed.

Twelve listed hosts run without a fault. A process with 60 embedded joiners is killed. For the next 10 s,
one shard moves between the listed hosts as docs/shards.md says, and after each move every host gathers
it. With --clean-stop the process closes its joiners instead, and with --control they keep running.
"""

import argparse
import asyncio
import itertools
import subprocess
import sys
import time
from typing import Any

from fleet import BUILD_DIRECTORY, Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 12
JOINER_COUNT = 60
MOVE_DURATION_S = 10
JOINER_PROGRAM = f"""
import sys
sys.path.insert(0, sys.argv[1])
import coflow
clients = [coflow.Client.join_cluster(sys.argv[2], sys.argv[3]) for _ in range({JOINER_COUNT})]
print("joined", flush=True)
sys.stdin.read()
for client in clients:
    client.close()
"""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--clean-stop", action="store_true", help="close the joiners")


async def handle_request(request: Any) -> bytes:
    return b"reply"


async def list_errors(client: Any) -> list[str]:
    replies = [reply async for reply in client.gather("search", shard_ids=[0], timeout=5)]
    return [str(reply.error) for reply in replies if reply.error] if replies else ["no reply"]


async def check_moves(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    clients = [await fleet.get_client(host) for host in fleet.hosts]
    for host, client in enumerate(clients):
        await client.serve("search", handle_request, shard_ids=[0] if host == 0 else [1])
    command = [sys.executable, "-c", JOINER_PROGRAM, BUILD_DIRECTORY / "python"]
    command += [f"{fleet.get_address(0)}:18000", fleet.directory / "cluster.key"]
    joiners = fleet.start_process(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not await asyncio.to_thread(joiners.stdout.readline):
        raise SetupError("the joiners have not started")
    await asyncio.sleep(3)
    if not arguments.control:
        joiners.stdin.close() if arguments.clean_stop else joiners.kill()
        await asyncio.to_thread(joiners.wait)
        await asyncio.sleep(1)
    hosts = (await fleet.run_cli(0, "hosts")).stdout.splitlines()
    log_step(f"host 0 lists {sum('joiner  live' in line for line in hosts)} joiners as live")

    errors, gather_count = [], 0
    end_time = time.monotonic() + MOVE_DURATION_S
    for old_client, new_client in itertools.pairwise(itertools.cycle(clients)):
        if time.monotonic() > end_time:
            break
        await new_client.update_service("search", shard_ids=[0, 1])
        await old_client.update_service("search", shard_ids=[1])
        for client in clients:
            errors += await list_errors(client)
        gather_count += len(clients)
    summary = f"{len(errors)} of {gather_count} gathers failed"
    log_step(summary)
    return [f"{summary}: {errors[0]}"] if errors else []


run_scenario(lambda _: Fleet(range(HOST_COUNT)), check_moves, __doc__, add_arguments)
