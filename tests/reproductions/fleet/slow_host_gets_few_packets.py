#!/usr/bin/python3
"""B11: a paused or rate-limited host is offered at most 500 control packets a second.

Trigger: host 9 is paused, or limited to 700 packets a second, at the first start, in the idle
cluster, and in a shuffle in which it exchanges a flow with every other host. The rate is measured
after 2 s and 10 ms for each host. 10 s after each fault it must be at most twice the rate after
20 s, plus 50.

--control applies no fault.
"""

import argparse
import asyncio
import json
import signal
import subprocess
import time

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario
from traffic_meter import PacketRateLimit, list_machine_matches, use_tmpfs

SLOW_HOST = 9
MAX_PACKETS_PER_S = 500


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--fault", choices=["pause", "limit"], default="limit")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(arguments.hosts))


def add_packet_counter(address: str) -> None:
    """Counts the datagrams that are sent to `address` and are too small to carry payload."""
    rules = f"""table ip offered {{
        counter datagrams {{}}
        chain output {{
            type filter hook output priority 0;
            ip daddr {address} udp length < 1000 counter name datagrams
        }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def get_packet_count() -> int:
    output = subprocess.check_output("nft -j list counter ip offered datagrams".split())
    return json.loads(output)["nftables"][-1]["counter"]["packets"]


async def measure_packet_rate(label: str, duration_s: float) -> float:
    initial_count, start_time = get_packet_count(), time.monotonic()
    await asyncio.sleep(duration_s)
    rate = (get_packet_count() - initial_count) / (time.monotonic() - start_time)
    log_step(f"{label}: {rate:.0f} packets/s")
    return rate


async def check_packet_rates(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    address = fleet.get_address(SLOW_HOST)
    link = PacketRateLimit(list_machine_matches([address]))
    add_packet_counter(address)
    settling_s = 2 + arguments.hosts / 100
    other_hosts = [host for host in fleet.hosts if host != SLOW_HOST]
    violations = []

    def set_fault(is_active: bool) -> None:
        if arguments.control:
            return
        if arguments.fault == "pause":
            fleet.signal_hosts([SLOW_HOST], signal.SIGSTOP if is_active else signal.SIGCONT)
        else:
            link.set_rate(*((700, 100) if is_active else (1_000_000, 100_000)))

    async def check_fault(phase: str) -> None:
        await asyncio.sleep(settling_s)
        rate = await measure_packet_rate(phase, settling_s)
        if rate > MAX_PACKETS_PER_S:
            violations.append(f"{phase}: {rate:.0f} packets/s")
        set_fault(False)
        await asyncio.sleep(10)
        rate = await measure_packet_rate(f"10 s after {phase}", 5)
        await asyncio.sleep(5)
        idle_rate = await measure_packet_rate(f"20 s after {phase}", 10)
        if rate > 2 * idle_rate + 50:
            violations.append(f"10 s after {phase}: {rate:.0f} packets/s, not {idle_rate:.0f}")

    await fleet.start_hosts([SLOW_HOST])
    set_fault(True)
    await fleet.start_hosts(other_hosts)
    await check_fault("the first start")
    if await history.probe_hosts(fleet.hosts, "before", timeout_s=60, size=100):
        raise SetupError("a coflow failed in the new cluster")
    set_fault(True)
    await check_fault("the idle cluster")
    pairs = [pair for host in other_hosts for pair in [(host, SLOW_HOST), (SLOW_HOST, host)]]
    set_fault(True)
    shuffle = asyncio.create_task(history.run_coflow(0, pairs, 600, size=4000))
    await check_fault("the shuffle")
    if (outcome := await shuffle) != "complete":
        violations.append(f"the shuffle ended as {outcome}")
    return violations


run_scenario(create_fleet, check_packet_rates, __doc__, add_arguments)
