#!/usr/bin/python3
"""O12, B4: after a rollback to empty directories, the next upgrade discards flows of 0.3.0.

Five hosts complete coflows on 0.3.0 (--old-build-directory), and are upgraded. All but host 1, which is
down, then return to 0.3.0 with empty directories. Host 0 receives a flow, and all hosts are upgraded
again. The Read must be refused until host 0 starts with --confirm-rollback, and then succeed. With
--control, host 1's directory is emptied too, and the Read must succeed at once.
"""

import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, ABSENT_HOST, SENDER = 0, 1, 2
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def store_coflow_by_cli(cluster, coflow_id: int) -> tuple[str, bytes]:
    opened = cluster.run_command(RECEIVER, "open", "--id", coflow_id, "--timeout", "10s")
    payload = make_payload(coflow_id, 0, 50_000)
    path = cluster.directory / "source"
    path.write_bytes(payload)
    sent = cluster.run_command(SENDER, "send", opened.stdout.strip(), 0, path)
    require_condition(sent.returncode == 0, f"send: {opened.stderr} {sent.stderr}")
    return opened.stdout.strip(), payload


def switch_release(cluster, build_directory: Path, hosts, emptied_hosts=()) -> None:
    for host in list(cluster.processes):
        cluster.stop_host(host)
    for host in emptied_hosts:
        cluster.erase_data_directory(host)
    cluster.build_directory = build_directory
    for host in hosts:
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)
    time.sleep(3)


def check_upgrade(cluster, options) -> str | None:
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_directory, old_directory = cluster.build_directory, options.old_build_directory.resolve()
    switch_release(cluster, old_directory, HOSTS)
    for coflow_id in range(1, 6):
        store_coflow_by_cli(cluster, coflow_id)
    switch_release(cluster, new_directory, HOSTS)
    switch_release(
        cluster, old_directory, PRESENT_HOSTS, HOSTS if options.control else PRESENT_HOSTS
    )
    text, payload = store_coflow_by_cli(cluster, 6)
    switch_release(cluster, new_directory, reversed(HOSTS))
    error = cluster.check_flow(RECEIVER, coflow.Spec(text), payload)
    if not options.control:
        if not (error and error.startswith("UnavailableError") and "--confirm-rollback" in error):
            return f"Read must be refused before --confirm-rollback: {error or 'delivered'}"
        cluster.stop_host(RECEIVER)
        script = 'exec "$@" --confirm-rollback'
        cluster.start_host(RECEIVER, command_prefix=["sh", "-c", script, "sh"])
        error = cluster.check_flow(RECEIVER, coflow.Spec(text), payload)
    return error and f"an acknowledged flow is lost: {error}"


run_scenario(
    check_upgrade,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--old-build-directory", type=Path, help="a build of 0.3.0"
    ),
)
