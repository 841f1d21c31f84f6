#!/usr/bin/python3
"""O12, B4: after a rolled-back upgrade, the next upgrade discards other hosts' flows of 0.3.0.

Five hosts run 0.3.0 (--old-build-directory). They are stopped, backed up and upgraded, and one
coflow tests the new release. The upgrade
is rolled back from the backups, except on host 1, which is down at that time. Host 0 then receives
flows on 0.3.0, and all hosts are upgraded again. No disk fails, and host 1 has no role in those
coflows. With --control, host 1's directory is rolled back too.
"""

import shutil
import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, ABSENT_HOST, SENDER = 0, 1, 2
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def store_coflow_by_cli(cluster, coflow_id):
    opened = cluster.run_command(RECEIVER, "open", "--id", coflow_id, "--timeout", "10s")
    require_condition(opened.returncode == 0, f"open: {opened.stderr}")
    payload = make_payload(coflow_id, 0, 50_000)
    path = cluster.directory / f"source-{coflow_id}"
    path.write_bytes(payload)
    sent = cluster.run_command(SENDER, "send", opened.stdout.strip(), 0, path)
    require_condition(sent.returncode == 0, f"send: {sent.stderr}")
    return opened.stdout.strip(), payload


def stop_hosts(cluster):
    for host in list(cluster.processes):
        cluster.stop_host(host)


def check_upgrade(cluster, options):
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.old_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    stop_hosts(cluster)
    for host in HOSTS:
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))

    cluster.build_directory = new_build_directory
    cluster.start_hosts(HOSTS)
    cluster.get_client(RECEIVER).release(cluster.store_coflow(100, RECEIVER, SENDER, RECEIVER)[0])
    time.sleep(2)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the first upgrade")
    stop_hosts(cluster)

    cluster.build_directory = options.old_build_directory.resolve()
    for host in HOSTS if options.control else PRESENT_HOSTS:
        cluster.erase_data_directory(host)
        cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    for host in PRESENT_HOSTS:
        cluster.start_host(host)
    stored = [store_coflow_by_cli(cluster, index + 1) for index in range(5)]
    time.sleep(2)
    stop_hosts(cluster)

    cluster.build_directory = new_build_directory
    for host in reversed(HOSTS):
        cluster.start_host(host)
    time.sleep(3)
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(20))
    errors = [
        error
        for text, payload in stored
        if (error := cluster.check_flow(RECEIVER, coflow.Spec(text), payload))
    ]
    time.sleep(3)
    print(
        "stored_bytes, held_copies, flows_lost:",
        cluster.get_nonzero_gauges(("stored_bytes", "held_copies", "flows_lost")),
    )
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
