#!/usr/bin/python3
"""O12, B4: one start on an empty directory makes a later start discard the intact directory of 0.3.0.

Five hosts complete coflows on 0.3.0 (--old-build-directory), and are upgraded together. The disk of host 0
is not mounted at its first start, so its daemon runs for 3 s on an empty directory. No job uses the
cluster meanwhile. The daemon is then restarted with the disk. With --control, it has the disk at both starts.
"""

import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 2


def store_coflow_by_cli(cluster, coflow_id):
    opened = cluster.run_command(RECEIVER, "open", "--id", coflow_id, "--timeout", "10s")
    require_condition(opened.returncode == 0, f"open: {opened.stderr}")
    payload = make_payload(coflow_id, 0, 2_000_000)
    path = cluster.directory / f"source-{coflow_id}"
    path.write_bytes(payload)
    sent = cluster.run_command(SENDER, "send", opened.stdout.strip(), 0, path)
    require_condition(sent.returncode == 0, f"send: {sent.stderr}")
    return opened.stdout.strip(), payload


def count_blobs(cluster):
    return [len(list(cluster.get_path(host, "data").glob("blob-*"))) for host in HOSTS]


def check_upgrade(cluster, options):
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.old_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    stored = [store_coflow_by_cli(cluster, index + 1) for index in range(5)]
    time.sleep(2)
    for host in HOSTS:
        cluster.stop_host(host)
    print("blobs of each host before the upgrade:", count_blobs(cluster))

    cluster.build_directory = new_build_directory
    data_path, unmounted_path = (cluster.get_path(RECEIVER, name) for name in ("data", "unmounted"))
    if not options.control:
        data_path.rename(unmounted_path)
    cluster.start_hosts(HOSTS)
    time.sleep(3)
    cluster.stop_host(RECEIVER)
    if not options.control:
        cluster.erase_data_directory(RECEIVER)
        unmounted_path.rename(data_path)
    cluster.start_host(RECEIVER)
    time.sleep(20)
    print("blobs of each host after it:", count_blobs(cluster))
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(20))
    errors = [
        error
        for text, payload in stored
        if (error := cluster.check_flow(RECEIVER, coflow.Spec(text), payload))
    ]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(
    check_upgrade,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--old-build-directory", type=Path, help="a build of 0.3.0"
    ),
)
