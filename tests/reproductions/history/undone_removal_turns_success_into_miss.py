#!/usr/bin/python3
"""S11, B5: a lead reports `missed` for a complete coflow after its removal is undone.

The lead's disk is full after Open (ENOSPC, injected by strace), so only its witnesses record the
success. The lead is killed. Read returns `complete`, and the job releases the coflow. The lead is
in removed_host_ids for longer than copy_retention, and then starts with its disk. Its status must
be `complete` or unknown. --control declares no removal.
"""

import asyncio
import subprocess

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
COPY_RETENTION_S = 8
WRITE_CALLS = "pwrite64,pwritev,pwritev2"


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != LEAD]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_status(cluster, options):
    await cluster.start_cluster(
        HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s", retry_period="5s"
    )
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=6)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "Open failed")
    await asyncio.sleep(1)
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={WRITE_CALLS}"]
    command += ["-e", f"inject={WRITE_CALLS}:error=ENOSPC", "-p", str(cluster.daemons[LEAD].pid)]
    with subprocess.Popen(command) as tracer:
        await asyncio.sleep(1)
        support.require(tracer.poll() is None, "strace could not attach to the lead")
        send = coflow.start_send(SENDER, 0, RECEIVER)
        await asyncio.sleep(2)
        await cluster.stop_node(LEAD)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 40)
    print("Read:", support.describe_result(read))
    support.require(read.get("result", {}).get("status") == "complete", "Read has no success")
    print("Send:", support.describe_result(await support.wait_for_call(send, 5)))
    release = await support.wait_for_call(coflow.start_call(RECEIVER, "release"), 15)
    support.require("error" not in release, f"Release: {support.describe_result(release)}")

    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[LEAD], removed_host_ids=[LEAD])
    await reload_hosts(cluster)
    await asyncio.sleep(COPY_RETENTION_S + 10)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    await cluster.start_node(LEAD)
    calls = [coflow.start_call(host, "watch") for host in (LEAD, SENDER)]
    results = await asyncio.gather(*(support.wait_for_call(call, 20) for call in calls))
    print("Watches:", *map(support.describe_result, results), sep="\n  ")
    if any(result.get("result", {}).get("status") == "missed" for result in results):
        return ["Read has reported complete, and Watch reports missed"]
    return []


support.run_scenario(check_status, support.create_parser(__doc__))
