#!/usr/bin/python3
"""Promises O5 and O12: the gauges return to 0 after each host of a rolling upgrade from 0.6.0.

Under 0.6.0, host 3 of four receives a flow, releases it, and is drained and removed. The other three are
then upgraded in turn, as docs/operations.md says. --control keeps host 3 in the cluster.
--latest-build-directory is a build of 0.6.0.
"""

import asyncio
import signal
from pathlib import Path

import support


async def run_scenario(cluster, options):
    support.require(options.latest_build_directory, "--latest-build-directory is required")
    new_daemon_path = cluster.daemon_path
    cluster.build_directory = options.latest_build_directory.resolve()
    cluster.daemon_path = cluster.build_directory / "bin/coflowd"
    await cluster.start_cluster(options.host_count)
    receiver = cluster.hosts[-1]
    coflow = await cluster.create_coflow(0, 1, [[0, receiver, 1]], timeout=5)
    ends = await asyncio.gather(coflow.start_call(0, "open"), coflow.start_send(1, 0, receiver))
    ends.append(await coflow.start_call(receiver, "release"))
    support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
    if not options.control:
        exit_status, output = await cluster.run_command("drain", host=receiver)
        support.require(exit_status == 0, f"drain failed: {output}")
        await cluster.stop_node(receiver, signal.SIGTERM)
        cluster.hosts.remove(receiver)
        cluster.write_cluster_file()
        for host in cluster.hosts:
            exit_status, output = await cluster.run_command("reload", host=host)
            support.require(exit_status == 0, f"reload failed on host {host}: {output}")
        cluster.settings["removed_host_ids"] = [receiver]
    await asyncio.sleep(3)
    support.require(await cluster.wait_for_repair(30) == {}, "the gauges of 0.6.0 are not 0")

    cluster.daemon_path = new_daemon_path
    cluster.write_cluster_file()  # Only the upgraded daemons load it.
    for host in cluster.hosts:
        await cluster.run_command("drain", "--timeout", "3s", host=host)
        await cluster.restart_node(host, signal.SIGTERM)
        await asyncio.sleep(5)
        gauges = await cluster.wait_for_repair(options.gauge_timeout)
        print(f"nonzero gauges after the upgrade of host {host}: {gauges}")
        if gauges:
            return [f"after the upgrade of host {host}, the gauges stay {gauges}"]
    return []


parser = support.create_parser(__doc__)
parser.add_argument("--latest-build-directory", type=Path)
parser.add_argument("--host-count", type=int, default=4)
parser.add_argument("--gauge-timeout", type=float, default=70)
support.run_scenario(run_scenario, parser)
