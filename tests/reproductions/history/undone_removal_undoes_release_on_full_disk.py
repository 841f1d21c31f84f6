#!/usr/bin/python3
"""S6, S8 (K2075): an undone removal undoes a release that Read has reported on a full disk.

Host 0 has two flows of a complete coflow. Another process fills its file system, and the job then
releases them, which only the witnesses record. Release fails as not durable yet, and the sender
erases its copies. The job calls Read. The daemon is killed, and the other hosts list it in
removed_host_ids for longer than copy_retention. The operator frees the space, lists the host again
and starts it with its intact disk. Read must not report the loss of the flows, and may return them
only if it has not reported their release. A repeated Release must then take effect.

--control declares no removal.
"""

import asyncio
import contextlib
import subprocess

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
COPY_RETENTION_S = 8


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def fill_file_system(cluster, path):
    """Also opens coflows, until they have used the space that the log has allocated."""
    subprocess.run(["mount", "-o", "remount,size=128m", path.parent], check=True)
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    for coflow_id in range(2, 400):
        coflow = await cluster.create_coflow(RECEIVER, coflow_id, [[0, LEAD, SENDER]], timeout=1.5)
        result = await support.wait_for_call(coflow.start_call(RECEIVER, "open"), 10)
        if "error" in result:
            return print(f"Open of coflow {coflow_id}: {support.describe_result(result)}")
    raise support.SetupError("no Open has failed")


async def check_release(cluster, options):
    cluster.has_separate_disks = True
    await cluster.start_cluster(HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s")
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(2)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    await coflow.start_call(LEAD, "open")
    for send in [coflow.start_send(SENDER, flow_id, RECEIVER) for flow_id in range(2)]:
        result = await support.wait_for_call(send, 10)
        support.require("error" not in result, support.describe_result(result))
    await asyncio.sleep(4)

    filler_path = cluster.get_data_directory(RECEIVER).with_name("filler")
    await fill_file_system(cluster, filler_path)
    release = await support.wait_for_call(coflow.start_call(RECEIVER, "release"), 15)
    print(f"Release: {support.describe_result(release)}")
    await asyncio.sleep(3)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read before the removal: {support.describe_result(read)}")
    support.require("error" in release and "error" in read, "the release is durable, or is absent")
    has_reported_release = read["error"] != "UnavailableError"
    print("Copies:", (await cluster.get_metrics(SENDER))["held_copies"])

    await cluster.stop_node(RECEIVER)
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[RECEIVER], removed_host_ids=[RECEIVER])
    await reload_hosts(cluster)
    await asyncio.sleep(COPY_RETENTION_S + 10)
    filler_path.unlink(missing_ok=True)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    await cluster.start_node(RECEIVER)
    print("Repair gauges:", await cluster.wait_for_repair(15))

    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read: {support.describe_result(read)}")
    if read.get("error") in ("NotFoundError", "OutcomeUnknownError"):
        return []
    if has_reported_release:
        return [f"Read has reported the release, and now gives {support.describe_result(read)}"]
    if "error" in read:
        return [f"Read of an intact disk gives {support.describe_result(read)}"]

    release = await support.wait_for_call(coflow.start_call(RECEIVER, "release"), 15)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    results = f"{support.describe_result(release)}; Read: {support.describe_result(read)}"
    print(f"Repeated Release: {results}")
    if "error" not in release and read.get("error") == "NotFoundError":
        return []
    return [f"the repeated Release has no effect: {results}"]


support.run_scenario(check_release, support.create_parser(__doc__))
