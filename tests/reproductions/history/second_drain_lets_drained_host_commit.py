#!/usr/bin/python3
"""Promises O1 and S3: no commit rests only on a witness that has finished its drain.

Of three hosts, host 2 drains for its removal. A drain of host 1 must then fail (K777). Host 1 stops with
its disk intact, and host 0 may acknowledge a flow only if that survives the next steps: host 2 is
removed, host 0 loses its disk, and hosts 0 and 1 start. New coflows must then succeed.
--control omits the drain of host 1.
"""

import asyncio
import signal

import support


async def send_local_flow(cluster, host, coflow_id):
    coflow = await cluster.create_coflow(host, coflow_id, [[1, host, host]], timeout=15)
    coflow.start_call(host, "open")
    return coflow, await support.wait_for_call(coflow.start_send(host, 1, host), 18)


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    old_coflow, send = await send_local_flow(cluster, 0, 1)
    release = await support.wait_for_call(old_coflow.start_call(0, "release"), 12)
    support.require("error" not in send and "error" not in release, f"{send}, {release}")
    exit_status, output = await cluster.run_command("drain", host=2)
    support.require(exit_status == 0, f"drain exited with {exit_status}: {output}")
    if not options.control:
        exit_status, output = await cluster.run_command("drain", host=1)
        if exit_status != 8:
            return [f"the second drain exited with {exit_status}: {output}"]
    await cluster.stop_node(1, signal.SIGTERM)
    coflow, send = await send_local_flow(cluster, 0, 2)
    print("Send:", support.describe_result(send))
    await cluster.stop_node(2, signal.SIGTERM)
    cluster.hosts.remove(2)
    cluster.settings["removed_host_ids"] = [2]
    cluster.write_cluster_file()
    exit_status, output = await cluster.run_command("reload", host=0)
    support.require(exit_status == 0, f"reload exited with {exit_status}: {output}")
    await asyncio.sleep(3)
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    for host in cluster.hosts:
        await cluster.start_node(host)
    print("Nonzero repair gauges:", await cluster.wait_for_repair(60))
    read = await support.wait_for_call(coflow.start_call(0, "read"), 40)
    if "error" not in send and "error" in read:
        return [f"Read: {support.describe_result(read)}"]
    return await cluster.check_new_coflow(3, sender=1, receiver=0)


support.run_scenario(run_scenario, support.create_parser(__doc__))
