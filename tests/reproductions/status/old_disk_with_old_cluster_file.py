#!/usr/bin/python3
"""B4, S3, S9, O15: a host that is restored from an old disk catches up before it answers.

The backup of host 3 has its data directory and its cluster file. Three hosts are then added, and
become its witnesses. Host 3 is restored and starts. Two seconds later, the operator gives it the
current cluster file and reloads it. No host is removed, and there is no network fault. With
--control, only the data directory is restored.
"""

import os
import shutil
import signal
import time

from support import BackgroundCall, require, run_reproduction

SENDER, OWNER = 1, 3


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    shared_file, owner_file = cluster.directory / "cluster.toml", cluster.directory / "owner.toml"
    owner_file.symlink_to(shared_file)
    cluster.cluster_files[OWNER] = owner_file
    cluster.start_cluster()
    released_spec = cluster.transfer_flow(1, SENDER, OWNER, b"released later")
    data_directory, backup_directory = cluster.get_data_directory(OWNER), cluster.directory / "old"
    cluster.kill_host(OWNER, signal.SIGTERM)
    shutil.copytree(data_directory, backup_directory)
    old_cluster_text = shared_file.read_text()
    cluster.start_hosts([OWNER])

    cluster.set_membership(range(7))
    cluster.start_hosts([4, 5, 6])
    cluster.wait_for_health()
    cluster.connect_client(OWNER).release(released_spec)
    payload = os.urandom(100_000)
    kept_spec = cluster.transfer_flow(2, SENDER, OWNER, payload)
    time.sleep(8)
    cluster.wait_for_health()

    cluster.kill_host(OWNER)
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    owner_file.unlink()
    owner_file.write_text(shared_file.read_text() if context.is_control else old_cluster_text)
    cluster.start_hosts([OWNER])
    time.sleep(2)
    owner_file.write_text(shared_file.read_text())
    require(cluster.run_cli(OWNER, "reload").returncode == 0, "the reload of host 3 failed")
    time.sleep(15)
    cluster.wait_for_health()
    has_copy = bool(cluster.connect_client(SENDER).find_coflows(coflow_id=2))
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


run_reproduction(__doc__, run_scenario)
