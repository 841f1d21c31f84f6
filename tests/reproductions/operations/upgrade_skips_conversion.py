#!/usr/bin/python3
"""O12, B4: an upgrade from 0.3.0 discards a host's flows although no disk is lost.

Three hosts run 0.3.0 (--old-build-directory), and host 0 has unreleased flows. They are stopped for
the upgrade. Hosts 0 and 1 start the new release, with last_initial_host_id as the changelog advises
for a host that is late, and complete one new coflow. Host 0 is then stopped for 20 s, during which
host 2 starts. With --control, host 0 keeps running.
"""

import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(3)
RECEIVER, SENDER, LATE_HOST = HOSTS


def store_coflow_by_cli(cluster, coflow_id):
    opened = cluster.run_command(RECEIVER, "open", "--id", coflow_id, "--timeout", "10s")
    require_condition(opened.returncode == 0, f"open: {opened.stderr}")
    payload = make_payload(coflow_id, 0, 50_000)
    path = cluster.directory / f"source-{coflow_id}"
    path.write_bytes(payload)
    sent = cluster.run_command(SENDER, "send", opened.stdout.strip(), 0, path)
    require_condition(sent.returncode == 0, f"send: {sent.stderr}")
    return opened.stdout.strip(), payload


def check_upgrade(cluster, options):
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.old_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    stored = [store_coflow_by_cli(cluster, index + 1) for index in range(5)]
    time.sleep(2)
    for host in HOSTS:
        cluster.run_command(host, "drain", "--timeout", "100ms")
    for host in HOSTS:
        cluster.stop_host(host)

    cluster.build_directory = new_build_directory
    for host in HOSTS:
        cluster.write_cluster_file(host, HOSTS, f"last_initial_host_id = {max(HOSTS)}")
    cluster.start_host(RECEIVER)
    cluster.start_host(SENDER)
    try:
        cluster.store_coflow(100, RECEIVER, SENDER, RECEIVER)
    except (coflow.CoflowError, TimeoutError) as error:
        print("the new coflow failed:", error)
    if not options.control:
        cluster.stop_host(RECEIVER)
    cluster.start_host(LATE_HOST)
    time.sleep(20)
    if not options.control:
        cluster.start_host(RECEIVER)
    time.sleep(3)
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(30))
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
