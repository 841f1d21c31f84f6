#!/usr/bin/python3
"""K1231: a release survives a `recover` of two histories that only one list of registrars has synced.

Host 0 has one history on hosts 1 to 3, with a flow. After a lost disk, a cluster file that omits those
gives it a second on hosts 4 to 6. The operator corrects the file and runs `coflow recover`. Hosts 1 to
3 respond to its search, and are then partitioned. If it succeeds, the job releases the flow. Host 0
loses its disk again, and only hosts 1 to 3 respond. The Read must fail.

A `recover` that waits for only one list picks it by the histories' random ids, so the script tries eight
clusters. --control omits the partition during `recover`.
"""

import argparse
import asyncio
import time

import support
from recovery_support import (
    check_released_flow,
    create_case_cluster,
    partition_hosts,
    store_flow,
    wait_for_startup,
)

FIRST_HOSTS, SECOND_HOSTS = [1, 2, 3], [4, 5, 6]
OUTCOME_TIMEOUT_SECONDS = 2  # The duration of the search.
MAX_CLUSTER_COUNT = 8


async def create_two_histories(cluster: support.Cluster) -> support.StoredCoflow:
    await cluster.start_cluster(
        4, host_loss_timeout="8s", outcome_timeout=f"{OUTCOME_TIMEOUT_SECONDS}s"
    )
    coflow = await store_flow(cluster, FIRST_HOSTS[0])
    for host in cluster.hosts:
        await cluster.stop_node(host)
    cluster.replace_disk(0)
    cluster.hosts = [0, *SECOND_HOSTS]
    cluster.write_cluster_file()
    await asyncio.gather(cluster.start_node(0), *map(cluster.start_host, SECOND_HOSTS))
    support.require(await cluster.wait_for_repair(60) == {}, "no second history after 60 s")
    support.require(not await cluster.check_new_coflow(2, SECOND_HOSTS[0], 0), "coflow 2 failed")
    for host in cluster.hosts:
        await cluster.stop_node(host)
    cluster.hosts = [0, *FIRST_HOSTS, *SECOND_HOSTS]
    cluster.write_cluster_file()
    for host in reversed(cluster.hosts):
        await cluster.start_node(host)
    # Host 0 can be elected before it finds the second history. It then needs a restart.
    end_time = time.monotonic() + 60
    while await cluster.get_history_state(0) not in ("fenced", "conflicting"):
        support.require(time.monotonic() < end_time, "host 0 has found no second history")
        await asyncio.sleep(0.2)
    if await cluster.get_history_state(0) == "fenced":
        await cluster.restart_node(0)
        await wait_for_startup(cluster, 0)
    state = await cluster.get_history_state(0)
    support.require(state == "conflicting", f"the history of host 0 is {state}")
    return coflow


async def run_case(cluster: support.Cluster, is_control: bool) -> list[str] | None:
    """Returns None if `recover` waits for FIRST_HOSTS, and the release then survives."""
    coflow = await create_two_histories(cluster)
    recovery = asyncio.create_task(cluster.run_command("recover", host=0))
    await asyncio.sleep(OUTCOME_TIMEOUT_SECONDS / 2)
    partition_hosts(cluster, [] if is_control else FIRST_HOSTS)
    exit_status, output = await recovery
    print(f"recover: {output}")
    has_waited = exit_status != 0 and "has not caught up" in output and not is_control
    if has_waited:
        partition_hosts(cluster, [])
        await cluster.recover_hosts(hosts=[0])
    else:
        support.require(exit_status == 0 and "new history" in output, f"recover: {output}")
    release = await coflow.start_call(0, "release")
    support.require("error" not in release, f"release: {support.describe_result(release)}")

    for host in [0, *SECOND_HOSTS]:
        await cluster.stop_node(host)
    cluster.replace_disk(0)
    partition_hosts(cluster, [])
    await cluster.start_node(0)
    violations = await check_released_flow(cluster, coflow, "second disk loss")
    return None if has_waited and not violations else violations


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    for index in range(MAX_CLUSTER_COUNT):
        async with create_case_cluster(cluster, options, f"cluster{index}") as case_cluster:
            if (violations := await run_case(case_cluster, options.control)) is not None:
                return violations
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
