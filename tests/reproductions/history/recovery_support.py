"""Steps of the scenarios in which host 0 is recovered, releases a flow and loses its disk."""

import argparse
import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator

import support


@contextlib.asynccontextmanager
async def create_case_cluster(
    cluster: support.Cluster, options: argparse.Namespace, case_name: str
) -> AsyncIterator[support.Cluster]:
    """Yields a cluster without link faults, in a subdirectory of the unused `cluster`."""
    directory = cluster.directory / case_name
    directory.mkdir()
    case_cluster = support.Cluster(options, directory)
    case_cluster.set_link_faults("dropped", [])
    try:
        yield case_cluster
    finally:
        await case_cluster.stop_processes()


async def wait_for_startup(cluster: support.Cluster, host: int) -> None:
    end_time = time.monotonic() + 60
    while await cluster.get_history_state(host) in ("down", "starting"):
        support.require(time.monotonic() < end_time, f"host {host} is still starting")
        await asyncio.sleep(0.2)


async def recover_host(cluster: support.Cluster, **settings: list[int]) -> bool:
    """Restarts and recovers host 0. Returns whether that has needed a recovery_id."""
    cluster.write_cluster_file(**settings)
    await cluster.restart_node(0)
    await wait_for_startup(cluster, 0)
    exit_status, output = await cluster.run_recover(0)
    support.require(exit_status == 0 and "new history" in output, f"recover: {output}")
    needs_recovery_id = 0 in cluster.recovery_ids.ids
    print(f"recover needs a recovery_id: {needs_recovery_id}")
    return needs_recovery_id


def partition_hosts(cluster: support.Cluster, hosts: list[int]) -> None:
    """Drops the datagrams between `hosts` and all other hosts, and ends any earlier partition."""
    links = list(itertools.product(hosts, set(cluster.hosts) - set(hosts)))
    cluster.set_link_faults("dropped", links + [(b, a) for a, b in links])


async def store_flow(cluster: support.Cluster, sender: int) -> support.StoredCoflow:
    """Completes a coflow with one flow, whose lead and receiver is host 0."""
    coflow = await cluster.create_coflow(0, 1, [[0, 0, sender]], timeout=5)
    await coflow.start_call(0, "open")
    support.require("error" not in await coflow.start_send(sender, 0, 0), "send failed")
    await cluster.wait_for_repair(30)
    return coflow


async def check_released_flow(
    cluster: support.Cluster, coflow: support.StoredCoflow, case_name: str
) -> list[str]:
    """Returns a violation unless a Read on host 0 fails, also after the remedy that it names."""
    await wait_for_startup(cluster, 0)
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    description = support.describe_result(read)
    print(f"{case_name}: {description}")
    if read.get("error") == "UnavailableError" and "coflow recover" in description:
        await cluster.recover_hosts(hosts=[0])
        read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    if read.get("error") in ("NotFoundError", "OutcomeUnknownError"):
        return []
    return [f"{case_name}: Read of a released flow: {support.describe_result(read)}"]
