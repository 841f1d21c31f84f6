#!/usr/bin/python3
"""K1905: a receiver that has lost nothing is continuous, so its holders keep no orphans.

One of five hosts leads and receives ten bulk coflows, each of which gets only one of its two flows. Its
ext4 file system is then frozen for 22 s, and the coflows miss. No host may have an orphan 25 s after the
thaw. With --control, the file system is frozen for 6 s, which is no disk failure.
"""

import argparse
import asyncio
import subprocess

from fleet import Fleet, SetupError, StoredHistory, run_scenario

RECEIVER, SENDER = 0, 1
COFLOW_COUNT = 10
SETTLE_S = 25


async def check_orphans(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    directory = fleet.directory / f"data{RECEIVER}"
    script = 'mkdir "$0" && truncate -s 300M "$0.image" && mkfs.ext4 -q "$0.image"'
    subprocess.run(
        ["sh", "-c", script + ' && mount -o loop "$0.image" "$0"', directory], check=True
    )
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30):
        raise SetupError("the cluster did not start")
    if await history.run_coflow(RECEIVER, [(SENDER, RECEIVER)], is_held=True) != "complete":
        raise SetupError("a coflow did not complete")
    receiver, sender = await fleet.get_client(RECEIVER), await fleet.get_client(SENDER)

    specs, sends = [], []
    for index in range(COFLOW_COUNT):
        specs.append(receiver.create_spec(100 + index, [0, 1], timeout=3 + 2 * index))
        await receiver.open(specs[-1], [0, 1])
        sends.append(asyncio.ensure_future(sender.send(specs[-1], 0, bytes(1000))))
    await asyncio.sleep(1)
    stall_s = 6 if arguments.control else 22
    script = f'fsfreeze --freeze "$0" && sleep {stall_s}; fsfreeze --unfreeze "$0"'
    freezer = await asyncio.create_subprocess_exec("sh", "-c", script, directory)
    if await freezer.wait() != 0:
        raise SetupError("fsfreeze failed")
    await asyncio.gather(*sends, return_exceptions=True)
    await fleet.wait_for_repair(30)
    await asyncio.sleep(SETTLE_S)
    if await history.verify_history():
        raise SetupError("the acknowledged flow is unreadable")
    gauges = await fleet.get_repair_gauges(["orphaned_flows"])
    subprocess.run(["umount", "--lazy", directory], check=True)
    return [f"orphans, although no disk was lost: {gauges}"] if gauges else []


run_scenario(lambda _: Fleet(range(5)), check_orphans, __doc__)
