#!/usr/bin/python3
"""B4, S3: a receiver whose disk was full before an undone removal erases its manifests.

Host 0 has the flow of a complete coflow. Another process fills its file system, and a job opens
coflows on it until one is refused. After retry_period its daemon is killed, and the other hosts
list it in removed_host_ids for longer than copy_retention. The operator frees the space, lists the
host again and starts it. Read must return the flow.

--restart restarts the daemon on the full disk instead of waiting for retry_period. With
--control, the file system is not filled.
"""

import asyncio
import contextlib
import subprocess

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
COPY_RETENTION_S = 8
RETRY_PERIOD_S = 8


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


def fill_file_system(path):
    subprocess.run(["mount", "-o", "remount,size=128m", path.parent], check=True)
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))


async def open_coflows(cluster):
    """Opens coflows that miss, until they have used the space that the log has allocated."""
    for coflow_id in range(2, 400):
        coflow = await cluster.create_coflow(RECEIVER, coflow_id, [[0, LEAD, SENDER]], timeout=1.5)
        result = await support.wait_for_call(coflow.start_call(RECEIVER, "open"), 10)
        if "error" in result:
            return print(f"Open of coflow {coflow_id}: {support.describe_result(result)}")
    print("no Open has failed")


async def check_flow(cluster, options):
    cluster.has_separate_disks = True
    retry_period = 600 if options.restart else RETRY_PERIOD_S
    await cluster.start_cluster(
        HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s", retry_period=f"{retry_period}s"
    )
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=600)
    await coflow.start_call(LEAD, "open")
    send = await support.wait_for_call(coflow.start_send(SENDER, 0, RECEIVER), 10)
    support.require("error" not in send, support.describe_result(send))
    await asyncio.sleep(8)

    filler_path = cluster.get_data_directory(RECEIVER).with_name("filler")
    if not options.control:
        fill_file_system(filler_path)
    await open_coflows(cluster)
    if options.restart:
        await cluster.restart_node(RECEIVER)
        await asyncio.sleep(5)
    else:
        await asyncio.sleep(RETRY_PERIOD_S + 8)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read before the removal: {support.describe_result(read)}")
    await asyncio.sleep(1)

    await cluster.stop_node(RECEIVER)
    cluster.write_cluster_file(omitted_hosts=[RECEIVER], removed_host_ids=[RECEIVER])
    await reload_hosts(cluster)
    await asyncio.sleep(COPY_RETENTION_S + 10)
    filler_path.unlink(missing_ok=True)
    cluster.write_cluster_file()
    await reload_hosts(cluster)
    await cluster.start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(40) == {}, "the cluster is not repaired")

    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print(f"Read: {support.describe_result(read)}")
    if "error" not in read and read["result"]["flows"] == [[0, send["digest"]]]:
        return []
    metrics = await asyncio.gather(*map(cluster.get_metrics, cluster.hosts))
    return [
        f"Read gives {support.describe_result(read)}; the cluster has "
        f"{sum(values['orphaned_flows'] for values in metrics)} orphans"
    ]


parser = support.create_parser(__doc__)
parser.add_argument("--restart", action="store_true", help="restart on the full disk")
support.run_scenario(check_flow, parser)
