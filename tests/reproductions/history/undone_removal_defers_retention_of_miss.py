#!/usr/bin/python3
"""S19: a receiver that restarts after an undone removal of its lead does not record the miss.

Host 0 has one of its two flows of a bulk coflow with a retention of 5 s. The other hosts list the
partitioned lead in removed_host_ids, and host 0 stops. The removal is undone, and the coflow is
cancelled. Host 0 then starts, and its retention must end. --control declares no removal.
"""

import asyncio

import support

RECEIVER, SENDER, LEAD, LAST_SENDER = range(4)
HOST_COUNT = 6
RETENTION_S = 5
TIMEOUT_S = 30


async def reload_hosts(cluster, hosts):
    for host in hosts:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_retention(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, LAST_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600, retention=RETENTION_S)
    await coflow.start_call(LEAD, "open")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(2)

    hosts = [host for host in cluster.hosts if host != LEAD]
    cluster.set_link_faults("dropped", cluster.list_links(LEAD))
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster, hosts)
    await asyncio.sleep(6)
    await cluster.stop_node(RECEIVER)
    cluster.write_cluster_file()
    await reload_hosts(cluster, [host for host in hosts if host != RECEIVER])
    cluster.set_link_faults("dropped", [])
    cancel = await support.wait_for_call(coflow.start_call(LEAD, "cancel"), 30)
    support.require("error" not in cancel, support.describe_result(cancel))

    await cluster.start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")
    nonzero = await cluster.wait_for_zero_gauges(["stored_bytes"], TIMEOUT_S)
    send = await support.wait_for_call(coflow.start_send(LAST_SENDER, 1, RECEIVER), 10)
    print(f"Send: {support.describe_result(send)}")
    return [f"{TIMEOUT_S} s after the miss, the gauges are {nonzero}"] if nonzero else []


support.run_scenario(check_retention, support.create_parser(__doc__))
