#!/usr/bin/python3
"""Promises B4 and S3: unreleased flows survive a crash of their receiver.

Host 5 of six is drained, removed and declared. A new host then reuses its id, but host 0 misses that
reload. The new host receives flows, and all gauges are 0. It is killed after one more coflow, and stays down
for copy_retention, which is 20 s instead of 1 h. Host 0 restarts with the current file, and the receiver with its
intact disk. With --control, host 0 is reloaded with the others.
"""

import asyncio
import signal

import support

OUTDATED_HOST, LEAD, SENDER, RECEIVER = 0, 3, 4, 5
COPY_RETENTION = 20


async def reload_hosts(cluster, hosts):
    cluster.write_cluster_file()
    for host in hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload failed on host {host}: {output}")


async def require_zero_gauges(cluster):
    gauges = await cluster.wait_for_repair(45)
    support.require(gauges == {}, f"the gauges stay {gauges}")


async def store_coflow(cluster, coflow_id):
    coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, RECEIVER, SENDER]], timeout=20)
    ends = await asyncio.gather(
        coflow.start_call(LEAD, "open"), coflow.start_send(SENDER, 0, RECEIVER)
    )
    support.require(all("error" not in end for end in ends), f"coflow {coflow_id} failed: {ends}")
    return coflow, ends[1]["digest"]


async def run_scenario(cluster, options):
    await cluster.start_cluster(6, copy_retention=f"{COPY_RETENTION}s")
    other_hosts = cluster.hosts[:-1]
    coflow, _ = await store_coflow(cluster, 1)
    await coflow.start_call(RECEIVER, "release")
    exit_status, output = await cluster.run_command("drain", host=RECEIVER)
    support.require(exit_status == 0, f"drain failed: {output}")
    await cluster.stop_node(RECEIVER, signal.SIGTERM)
    cluster.replace_disk(RECEIVER)
    cluster.hosts, cluster.settings["removed_host_ids"] = other_hosts, [RECEIVER]
    await reload_hosts(cluster, other_hosts)
    await require_zero_gauges(cluster)

    cluster.hosts, cluster.settings["removed_host_ids"] = other_hosts + [RECEIVER], []
    await reload_hosts(cluster, other_hosts if options.control else other_hosts[1:])
    await cluster.start_node(RECEIVER)
    await require_zero_gauges(cluster)
    coflows = [await store_coflow(cluster, coflow_id) for coflow_id in range(2, 7)]
    await asyncio.sleep(8)
    await require_zero_gauges(cluster)
    coflows.append(await store_coflow(cluster, 7))
    await asyncio.sleep(1)
    await cluster.stop_node(RECEIVER)
    await asyncio.sleep(COPY_RETENTION + 15)
    print("nonzero gauges during the outage:", await cluster.wait_for_repair(0))
    await cluster.restart_node(OUTDATED_HOST, signal.SIGTERM)
    await asyncio.sleep(5)
    await cluster.start_node(RECEIVER)
    print("nonzero gauges after the restart:", await cluster.wait_for_repair(20))

    violations = []
    reads = [coflow.start_call(RECEIVER, "read") for coflow, _ in coflows]
    for (coflow, digest), call in zip(coflows, reads):
        read = await support.wait_for_call(call, 20)
        if "error" in read or read["result"]["flows"] != [[0, digest]]:
            violations.append(f"read of coflow {coflow.id}: {support.describe_result(read)}")
    print(
        "held_copies:", [(await cluster.get_metrics(host))["held_copies"] for host in cluster.hosts]
    )
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
