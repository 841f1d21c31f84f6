#!/usr/bin/python3
"""Promises O1, S3 and S9: `coflow drain` exits with 0 only once the witness data is handed over.

Of three hosts, host 1 sends a flow to host 0 and is killed; it keeps its disk and the second copy.
Host 0 completes that coflow, and confirms the release of an earlier one, with host 2 as its
witness. Then host 2 is drained. Host 0 takes host 1 for a complete replica until it has been silent
for 10 s, so the drain exits with 0. Host 2 is removed, and host 0 loses its disk, which is the only
disk failure. No job makes a call between the start of the drain and the final Reads.
--control restarts host 1 before the drain.
"""

import asyncio
import signal
import time

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    old_coflow = await cluster.create_coflow(0, 1, [[1, 0, 1]], timeout=15)
    old_coflow.start_call(0, "open")
    send = await support.wait_for_call(old_coflow.start_send(1, 1, 0), 30)
    support.require("error" not in send, f"the first Send failed: {send}")
    new_coflow = await cluster.create_coflow(0, 2, [[1, 0, 1]], timeout=15)
    await asyncio.sleep(2)
    new_coflow.start_send(1, 1, 0, size=100)
    await asyncio.sleep(1)
    await cluster.stop_node(1)
    watch = await support.wait_for_call(new_coflow.start_call(0, "open_and_watch"), 2)
    release = await support.wait_for_call(old_coflow.start_call(0, "release"), 30)
    print("Watch:", support.describe_result(watch), "; Release:", support.describe_result(release))
    if options.control:
        await cluster.start_node(1)
    start_time = time.monotonic()
    exit_status, output = await cluster.run_command("drain", "--timeout", "20s", host=2)
    print(f"drain exited with {exit_status} after {time.monotonic() - start_time:.1f} s: {output}")
    if exit_status == 11 and not options.control:
        return []
    support.require(exit_status == 0, f"drain exited with {exit_status}: {output}")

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
    if "error" not in watch and watch["result"]["status"] == "complete" and "error" in read:
        violations.append(f"Read of the complete coflow: {support.describe_result(read)}")
    read = await support.wait_for_call(old_coflow.start_call(0, "read"), 40)
    if "error" not in release and "error" not in read:
        violations.append(f"Read of the released flow: {support.describe_result(read)}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
