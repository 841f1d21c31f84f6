#!/usr/bin/python3
"""Promises O1, S3 and S9: a drained host can be removed, and one disk loss then loses nothing.

Of three hosts, host 2 finishes `coflow drain` with exit status 0. Host 1 is then killed, and keeps
its disk. Host 2 still votes as a witness and accepts second copies, so host 0 completes a new
coflow and confirms a release with it alone. The operator continues with step 3 of "Drain or remove
a host". Host 0 then loses its disk, which is the only disk failure, and hosts 0 and 1 start.
--control leaves host 1 running.
"""

import asyncio
import signal

import support


async def send_local_flow(cluster, coflow_id):
    coflow = await cluster.create_coflow(0, coflow_id, [[1, 0, 0]], timeout=15)
    coflow.start_call(0, "open")
    return coflow, await support.wait_for_call(coflow.start_send(0, 1, 0), 30)


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    old_coflow, send = await send_local_flow(cluster, 1)
    support.require("error" not in send, f"the first Send failed: {send}")
    exit_status, output = await cluster.run_command("drain", host=2, timeout=60)
    support.require(exit_status == 0, f"drain exited with {exit_status}: {output}")
    if not options.control:
        await cluster.stop_node(1)
    new_coflow, send = await send_local_flow(cluster, 2)
    release = await support.wait_for_call(old_coflow.start_call(0, "release"), 30)
    print("Send:", support.describe_result(send), "; Release:", support.describe_result(release))

    await cluster.stop_node(2, signal.SIGTERM)
    cluster.hosts.remove(2)
    cluster.settings["removed_host_ids"] = [2]
    cluster.write_cluster_file()
    for host in cluster.hosts if options.control else [0]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload exited with {exit_status}: {output}")
    await asyncio.sleep(3)
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    for host in [0] if options.control else cluster.hosts:
        await cluster.start_node(host)
    print("Nonzero repair gauges:", await cluster.wait_for_repair(60))

    violations = []
    read = await support.wait_for_call(new_coflow.start_call(0, "read"), 40)
    if "error" not in send and "error" in read:
        violations.append(f"Read of the acknowledged flow: {support.describe_result(read)}")
    read = await support.wait_for_call(old_coflow.start_call(0, "read"), 40)
    if "error" not in release and "error" not in read:
        violations.append(f"Read of the released flow: {support.describe_result(read)}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
