#!/usr/bin/python3
"""Promises O1 and R3: a drain ends once the host can be removed, and a release frees everything.

There is no fault. The job moves a bulk coflow's flows away from host 5, which is then drained with
exit status 0, stopped and deleted from the cluster file, as docs/operations.md describes. The
coflow completes and is released. The lead is then drained. --control keeps host 5 running until
the coflow has completed. --kill-receiver kills host 5 before the move, and leaves it in the file.
"""


import asyncio
import signal

import support

LEAD, SENDER, NEW_RECEIVER, OLD_RECEIVER = 0, 1, 2, 5


async def remove_old_receiver(cluster):
    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "40s", host=OLD_RECEIVER, timeout=50
    )
    support.require(exit_status == 0, f"the drain of the old receiver failed: {output}")
    await cluster.stop_node(OLD_RECEIVER, signal.SIGTERM)
    cluster.hosts.remove(OLD_RECEIVER)
    cluster.write_cluster_file()
    for host in cluster.hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"the reload of host {host} failed: {output}")


async def run_scenario(cluster, options):
    await cluster.start_cluster(8, retry_period="10s")
    flows = [[0, OLD_RECEIVER, SENDER], [1, NEW_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=300)
    ends = [await coflow.start_call(LEAD, "open")]
    coflow.start_send(SENDER, 0, OLD_RECEIVER)
    await asyncio.sleep(1)
    if options.kill_receiver and not options.control:
        await cluster.stop_node(OLD_RECEIVER)
    ends += [
        await coflow.start_call(LEAD, "move_receiver", from_host=OLD_RECEIVER, to_host=NEW_RECEIVER)
    ]
    if not options.kill_receiver and not options.control:
        await remove_old_receiver(cluster)
    ends += await asyncio.gather(
        *[coflow.start_send(SENDER, flow, NEW_RECEIVER) for flow in (0, 1)]
    )
    ends += [await coflow.start_call(NEW_RECEIVER, operation) for operation in ("read", "release")]
    support.require(all("error" not in end for end in ends), f"the coflow did not complete: {ends}")
    if options.control:
        await asyncio.sleep(5)
        await remove_old_receiver(cluster)

    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "60s", host=LEAD, timeout=70
    )
    print(f"drain of the lead: exit status {exit_status}: {output.strip()}")
    return [] if exit_status == 0 else [f"the drain of the lead does not end: {output.strip()}"]


parser = support.create_parser(__doc__)
parser.add_argument("--kill-receiver", action="store_true")
support.run_scenario(run_scenario, parser)
