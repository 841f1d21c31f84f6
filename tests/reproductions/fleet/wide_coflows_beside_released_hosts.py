#!/usr/bin/python3
"""O14: wide short coflows complete or miss in a fleet of which half runs release 0.7.0.

48 hosts run shuffles and fan-outs with leads, receivers and senders of both versions. In some, one
flow is never sent. Every Send must have the result of its coflow, and every copy must be freed.

--control runs the build under test on every host.
"""

import argparse
import asyncio
import contextlib
from pathlib import Path

from fleet import (
    BUILD_DIRECTORY,
    Fleet,
    Pair,
    SetupError,
    StoredHistory,
    coflow,
    log_step,
    run_scenario,
)
from traffic_meter import use_tmpfs

HOST_COUNT = 48
LEAVES = range(8, HOST_COUNT)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--released-build-directory", type=Path, default="build-release-0.7.0/build"
    )


def create_fleet(_: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(HOST_COUNT))


async def check_miss(fleet: Fleet, coflow_id: int, lead: int, pairs: list[Pair]) -> list[str]:
    clients = {host: await fleet.get_client(host) for host in fleet.hosts}
    flows = [
        coflow.ExpectedFlow(index, receiver, sender)
        for index, (sender, receiver) in enumerate(pairs)
    ]
    spec = clients[lead].create_spec(coflow_id, flows, timeout=0.3)
    await clients[lead].open(spec, flows)
    sends = [
        clients[flow.sender].send(spec, flow.id, bytes(1000), flow.receiver) for flow in flows[1:]
    ]
    results = await asyncio.gather(
        *(asyncio.wait_for(send, 5) for send in sends), return_exceptions=True
    )
    for receiver in {flow.receiver for flow in flows}:
        with contextlib.suppress(coflow.CoflowError):
            await clients[receiver].release(spec)
    return [
        f"a Send of missed coflow {coflow_id} ended with {result!r}"
        for result in results
        if not isinstance(result, coflow.MissedError)
    ]


async def check_coflows(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    released = arguments.released_build_directory.resolve()
    await fleet.start_hosts(fleet.hosts[::2], BUILD_DIRECTORY if arguments.control else released)
    await fleet.start_hosts(fleet.hosts[1::2])
    if await fleet.wait_for_repair(60) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster is not healthy")
    violations = []
    for lead in range(4):
        shuffle = [(leaf, receiver) for receiver in range(1, 5) for leaf in LEAVES]
        fan_out = [(lead, leaf) for leaf in LEAVES]
        for index, pairs in enumerate((shuffle, fan_out)):
            outcome = await history.run_coflow(lead, pairs, timeout_s=1.0, size=1000)
            log_step(f"lead {lead}, {len(pairs)} flows: {outcome}")
            if outcome != "complete":
                violations.append(f"a coflow of lead {lead} was {outcome}")
            violations += await check_miss(fleet, 10_000 + 2 * lead + index, lead, pairs)
    if gauges := await fleet.wait_for_repair(10, ["held_copies"]):
        violations.append(f"copies remain after the releases: {gauges}")
    return violations


run_scenario(create_fleet, check_coflows, __doc__, add_options)
