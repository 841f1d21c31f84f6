#!/usr/bin/python3
"""B4, S3, S9, O15: a host that is restored from an old disk catches up before it answers.

Host 0 is backed up. Its witnesses are then replaced by the documented procedure (add, drain,
remove), a flow from before the backup is released, and a new flow is acknowledged. Host 0 is
restored from the backup, and has no network for its first 4 s. No other disk is ever lost. With
--control, it has a network from its start.

With --initial-host-count 1, the backup is from a cluster of one, and hosts are only added.
"""

import os
import shutil
import signal
import time

from support import BackgroundCall, require, run_reproduction

OWNER = 0


def add_arguments(parser):
    parser.add_argument("--initial-host-count", type=int, default=4)
    parser.add_argument("--added-host-count", type=int, default=3)
    parser.add_argument("--outage-seconds", type=float, default=4)


def run_scenario(context):
    options = context.options
    initial_ids = list(range(options.initial_host_count))
    added_ids = [len(initial_ids) + index for index in range(options.added_host_count)]
    cluster = context.create_cluster(initial_ids)
    cluster.start_cluster()
    released_spec = cluster.transfer_flow(1, initial_ids[-1], OWNER, b"released later")
    data_directory, backup_directory = cluster.get_data_directory(OWNER), cluster.directory / "old"
    cluster.kill_host(OWNER, signal.SIGTERM)
    shutil.copytree(data_directory, backup_directory)
    cluster.start_hosts([OWNER])

    cluster.set_membership(initial_ids + added_ids)
    cluster.start_hosts(added_ids)
    cluster.wait_for_health()
    for host_id in initial_ids[1:]:
        drain = cluster.run_cli(host_id, "drain", "--timeout", "60s")
        require(drain.returncode == 0, f"drain of host {host_id}: {drain.stdout}{drain.stderr}")
        cluster.kill_host(host_id, signal.SIGTERM)
        cluster.set_membership([other for other in cluster.host_ids if other != host_id])
        cluster.wait_for_health()
    cluster.connect_client(OWNER).release(released_spec)
    payload = os.urandom(100_000)
    kept_spec = cluster.transfer_flow(2, added_ids[0], OWNER, payload)
    time.sleep(8)
    cluster.wait_for_health()

    cluster.kill_host(OWNER)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    if not context.is_control and options.outage_seconds > 0:
        cluster.isolate_host(OWNER)
    cluster.start_hosts([OWNER])
    time.sleep(options.outage_seconds)
    cluster.heal_partitions()
    time.sleep(15)
    cluster.wait_for_health()
    has_copy = bool(cluster.connect_client(added_ids[0]).find_coflows(coflow_id=2))
    print(f"the sender still has its copy of the acknowledged flow: {has_copy}")

    owner = cluster.connect_client(OWNER)
    released_read = BackgroundCall(owner.read, released_spec)
    kept_read = BackgroundCall(owner.read, kept_spec)
    for name, read in (("released", released_read), ("acknowledged", kept_read)):
        read.wait_for_end(25)
        print(f"Read of the {name} flow: {read.describe_result()}")
    failures = []
    if not (kept_read.result and bytes(kept_read.result.flows.get(0, b"")) == payload):
        failures.append("the acknowledged flow is lost")
    if released_read.result and released_read.result.flows:
        failures.append("the released flow is delivered again")
    return not failures, " and ".join(failures) or "the restored host caught up"


run_reproduction(__doc__, run_scenario, add_arguments)
