#!/usr/bin/python3
"""B4, S3: a receiver loses its manifests if it stops just after the upgrade of its witnesses.

Host 0 has the flow of a complete coflow, and reads it after each step of a rolling upgrade from
0.7.0. After the last step its daemon is killed, and the other hosts list it in removed_host_ids for
longer than copy_retention. It is then listed again, and starts with its disk. Read must return the
flow. With --control, the kill follows the upgrade after 10 s.
"""

import asyncio
import signal
from pathlib import Path

import support

RECEIVER, SENDER, LEAD = range(3)
HOST_COUNT = 6
COPY_RETENTION_S = 8


async def reload_hosts(cluster):
    for host in [host for host in cluster.hosts if host != RECEIVER]:
        exit_status, output = await cluster.run_command("reload", host=host)
        support.require(exit_status == 0, f"reload on host {host}: {output}")


async def check_flow(cluster, options):
    old_daemon_path = options.released_build_directory.resolve() / "bin/coflowd"
    cluster.daemon_paths = dict.fromkeys(range(HOST_COUNT), old_daemon_path)
    await cluster.start_cluster(HOST_COUNT, copy_retention=f"{COPY_RETENTION_S}s")
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=600)
    await coflow.start_call(LEAD, "open")
    send = await support.wait_for_call(coflow.start_send(SENDER, 0, RECEIVER), 10)
    support.require("error" not in send, support.describe_result(send))
    for host in cluster.hosts:
        del cluster.daemon_paths[host]
        await cluster.restart_node(host, signal.SIGTERM)
        await asyncio.sleep(0.5)
        support.require(await cluster.wait_for_repair(20) == {}, "the cluster is not repaired")
        await coflow.start_call(RECEIVER, "read")
    await asyncio.sleep(10 if options.control else 0.2)

    await cluster.stop_node(RECEIVER)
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
parser.add_argument("--released-build-directory", type=Path, default="build-release-0.7.0/build")
support.run_scenario(check_flow, parser)
