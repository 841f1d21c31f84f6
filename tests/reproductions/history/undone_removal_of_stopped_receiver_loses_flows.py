#!/usr/bin/python3
"""B4, S3: a receiver that was down during an undone removal loses the manifests on its intact disk.

Host 0 has the flow of a complete coflow. Its daemon is killed, and the other hosts list it in
removed_host_ids for longer than copy_retention. It is then listed again, and starts with its disk.
Read must return the flow. --clean stops the daemon with SIGTERM. --control declares no removal.
"""

import asyncio
import signal

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
COPY_RETENTION_S = 8


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_flow(cluster, options):
    await cluster.start_cluster(HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s")
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=600)
    await coflow.start_call(LEAD, "open")
    send = await support.wait_for_call(coflow.start_send(SENDER, 0, RECEIVER), 10)
    support.require("error" not in send, support.describe_result(send))
    await asyncio.sleep(options.idle)

    await cluster.stop_node(RECEIVER, signal.SIGTERM if options.clean else signal.SIGKILL)
    if not options.control:
        cluster.write_cluster_file(omitted_hosts=[RECEIVER], removed_host_ids=[RECEIVER])
    await reload_hosts(cluster)
    await asyncio.sleep(COPY_RETENTION_S + 10)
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
parser.add_argument("--clean", action="store_true", help="stop the daemon with SIGTERM")
parser.add_argument("--idle", type=float, default=2, help="seconds from the success to the stop")
support.run_scenario(check_flow, parser)
