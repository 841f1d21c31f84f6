#!/usr/bin/python3
"""Promise O1: a drain ends once the host can be removed.

A coflow of lead 0 completes, and its receiver releases it. The lead is drained with exit status 0,
which shows that the receiver has recorded the success, and is removed. Later the receiver is
stopped, and a former witness of the lead is restarted and drained. --control keeps the
receiver running. With --old-daemon, the receiver keeps running that coflowd of 0.5.0 instead, as
during a rolling upgrade, and the witness is not restarted.
"""


import asyncio
import signal

import support

LEAD = 0


async def drain_host(cluster, host):
    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "45s", host=host, timeout=55
    )
    print(f"drain: exit status {exit_status}: {output.strip()}")
    return exit_status == 0


async def run_scenario(cluster, options):
    daemon_path = cluster.daemon_path
    cluster.daemon_path = options.old_daemon or daemon_path
    await cluster.start_cluster(10)
    cluster.daemon_path = daemon_path
    voters = list(range(1, 8)) if options.old_daemon else await cluster.get_voters(LEAD)
    witness, sender, receiver = voters[1], voters[3], voters[5]
    for host in range(receiver) if options.old_daemon else []:
        await cluster.restart_node(host, signal.SIGTERM)
        support.require(await cluster.wait_for_repair(30) == {}, "the upgrade failed")

    coflow = await cluster.create_coflow(LEAD, 1, [[0, receiver, sender]], timeout=30)
    ends = [await coflow.start_call(LEAD, "open"), await coflow.start_send(sender, 0, receiver)]
    ends += [await coflow.start_call(receiver, "release")]
    support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
    support.require(await drain_host(cluster, LEAD), "the drain of the lead failed")
    await cluster.stop_node(LEAD, signal.SIGTERM)
    cluster.hosts.remove(LEAD)
    cluster.write_cluster_file()
    for host in cluster.hosts:
        await cluster.run_command("reload", host=host)
    await asyncio.sleep(4)

    if not options.old_daemon:
        if not options.control:
            await cluster.stop_node(receiver, signal.SIGTERM)
        await cluster.restart_node(witness, signal.SIGTERM)
        await asyncio.sleep(2)
    return [] if await drain_host(cluster, witness) else ["the drain of the witness does not end"]


parser = support.create_parser(__doc__)
parser.add_argument("--old-daemon", help="path of a coflowd of 0.5.0")
support.run_scenario(run_scenario, parser)
