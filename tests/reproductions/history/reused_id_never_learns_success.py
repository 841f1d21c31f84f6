#!/usr/bin/python3
"""Promises B1, B4 and S3: a new host with the id of a lost one gets that host's flows back.

A Send to receiver 2 succeeds, and that host is lost at once. The operator declares it removed, as
docs/operations.md says, and after retry_period (3 s here) adds a new host with
its id. That host recovers the manifest, but the lead has forgotten the success, so Read fails for
good. --control leaves the entry in the cluster file meanwhile.
"""

import asyncio

import support


async def reload_hosts(cluster):
    cluster.write_cluster_file()
    for host in set(cluster.hosts) - {2}:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload failed on host {host}: {output}")


async def run_scenario(cluster, options):
    await cluster.start_cluster(6, retry_period="3s")
    coflows = []
    for coflow_id in (1, 2):  # Host 2 has time to commit the success of only the first.
        await asyncio.sleep(3)
        coflow = await cluster.create_coflow(0, coflow_id, [[0, 2, 1]], timeout=1)
        ends = await asyncio.gather(coflow.start_call(0, "open"), coflow.start_send(1, 0, 2))
        support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
        coflows.append(coflow)
    await cluster.stop_node(2)
    cluster.replace_disk(2)
    if not options.control:
        cluster.hosts.remove(2)
        cluster.settings["removed_host_ids"] = [2]
        await reload_hosts(cluster)
    await asyncio.sleep(15)
    if not options.control:
        cluster.hosts.append(2)
        cluster.settings["removed_host_ids"] = []
        await reload_hosts(cluster)
    await cluster.start_node(2)
    support.require(await cluster.wait_for_repair(60) == {}, "the cluster is not healthy")
    violations = []
    for coflow in coflows:
        end = await support.wait_for_call(coflow.start_call(2, "read"), 30)
        print(f"read of coflow {coflow.id}: {support.describe_result(end)}")
        if "error" in end:
            violations.append(f"the acknowledged flow of coflow {coflow.id} cannot be read")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
