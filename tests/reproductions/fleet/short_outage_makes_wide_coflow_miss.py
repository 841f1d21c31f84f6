#!/usr/bin/python3
"""B14, "coflows succeed as soon as an outage ends": a wide short coflow misses long after a heal.

34 listed senders each send 1,000 bytes to one receiver, and one host is partitioned briefly when the
coflow starts. Release 0.7.0 completes every case (--build-directory build-release-0.7.0/build).

  lost-list     K2070. The receiver is not the lead, and loses its list and the Offers.
  other-sender  K2071. A host other than the listed sender sends one flow, and loses its Offer.
  backoff       K2072. The receiver is the lead, and its requests at 100 and 200 ms are lost.

--control has no partition.
"""

import argparse
import asyncio
import itertools
import subprocess
import time
from dataclasses import dataclass

from fleet import Fleet, SetupError, StoredHistory, coflow, log_step, run_scenario
from traffic_meter import use_tmpfs

HOST_COUNT = 38
OTHER_LEAD, RECEIVER, OTHER_SENDER = range(3)
SENDERS = range(4, HOST_COUNT)
TRIAL_COUNT = 5
FIREWALL_RULES = """
table inet faults {
  set partitioned { type ipv4_addr; flags timeout; }
  chain input {
    type filter hook input priority 0;
    ip saddr @partitioned drop
    ip daddr @partitioned drop
  }
}
"""
COFLOW_IDS = itertools.count(10_000)


@dataclass
class Case:
    lead: int
    partitioned_host: int
    outage_ms: int
    timeout_ms: int
    first_sender: int = SENDERS[0]  # The host that sends flow 0.


CASES = {
    "lost-list": Case(OTHER_LEAD, RECEIVER, outage_ms=60, timeout_ms=450),
    "other-sender": Case(RECEIVER, OTHER_SENDER, 60, 450, first_sender=OTHER_SENDER),
    "backoff": Case(RECEIVER, RECEIVER, outage_ms=240, timeout_ms=390),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")


def create_fleet(_: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(HOST_COUNT))


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


async def run_trial(fleet: Fleet, case: Case, has_outage: bool) -> tuple[str, int]:
    """Returns the final status, and its time in milliseconds."""
    clients = {host: await fleet.get_client(host) for host in fleet.hosts}
    flows = [coflow.ExpectedFlow(index, RECEIVER, sender) for index, sender in enumerate(SENDERS)]
    if has_outage:
        element = f"{fleet.get_address(case.partitioned_host)} timeout {case.outage_ms}ms"
        run_nft(f"add element inet faults partitioned {{ {element} }}")
    start_time = time.monotonic()
    spec = clients[case.lead].create_spec(next(COFLOW_IDS), flows, timeout=case.timeout_ms / 1000)
    if spec.is_shed:
        raise SetupError("the lead has shed the coflow")
    await clients[case.lead].open(spec, flows)
    sends = [
        clients[sender].send(spec, flow_id, bytes(1000), RECEIVER)
        for flow_id, sender in enumerate([case.first_sender, *SENDERS[1:]])
    ]
    statuses = [str(update.status) async for update in clients[case.lead].watch(spec)]
    duration_ms = round(1000 * (time.monotonic() - start_time))
    await asyncio.gather(*(asyncio.wait_for(send, 20) for send in sends), return_exceptions=True)
    await clients[RECEIVER].release(spec)
    return statuses[-1], duration_ms


async def check_cases(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(60):
        raise SetupError("the cluster is not healthy")
    run_nft(FIREWALL_RULES)
    pairs = [(sender, RECEIVER) for sender in [OTHER_SENDER, *SENDERS]]
    violations = []
    for name in arguments.case or CASES:
        case, results = CASES[name], []
        for _ in range(TRIAL_COUNT):
            if await history.run_coflow(case.lead, pairs) != "complete":
                raise SetupError("a coflow without an outage did not complete")
            results.append(await run_trial(fleet, case, has_outage=not arguments.control))
        log_step(f"{name}, {case}: {results}")
        miss_count = sum(status != "complete" for status, _ in results)
        if miss_count > TRIAL_COUNT // 2:
            violations.append(f"{name}: {miss_count} of {TRIAL_COUNT} coflows missed")
    return violations


run_scenario(create_fleet, check_cases, __doc__, add_options)
