#!/usr/bin/python3
"""O4, S3: a replaced disk is taken for a directory of 0.3.0, and complete coflows are quarantined.

A coflow completes on 0.3.0, and the cluster is upgraded once; there is no rollback. Later the
receiver starts with an empty disk while its peers are paused. Sends of its jobs miss, and its
daemon restarts. Read then fails with outcome_unknown. With --control, no job sends before that
restart.
"""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

from support import Cluster, SetupError, generate_payload, run_command, run_scenario

RECEIVER, SENDER = 0, 1


def store_legacy_coflow(context, cluster, payload):
    if context.arguments.old_build_directory is None:
        raise SetupError("--old-build-directory is required")
    binary_directory = context.arguments.old_build_directory.resolve() / "bin"
    for host in range(cluster.host_count):
        command = [binary_directory / "coflowd", "--cluster", cluster.directory / "cluster.toml"]
        command += ["--host", f"host{host}"]
        cluster.daemons[host] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    time.sleep(4)

    def run_cli(host, *arguments):
        socket_path = cluster.get_socket_path(host)
        return run_command(binary_directory / "coflow", *arguments, "-s", socket_path).strip()

    source_path = cluster.directory / "source"
    source_path.write_bytes(payload)
    spec = run_cli(RECEIVER, "open", "--id", 1000, "--timeout", "10s")
    run_cli(SENDER, "send", spec, 0, source_path)
    time.sleep(1)
    for host in range(cluster.host_count):
        cluster.kill_host(host, signal.SIGTERM)
    return context.coflow.Spec(spec)


def check_replaced_disk(context):
    coflow = context.coflow
    cluster = Cluster(context, 5)
    payload = generate_payload(0, 50_000)
    spec = store_legacy_coflow(context, cluster, payload)
    cluster.start_hosts()
    if error := cluster.check_read(RECEIVER, spec, [payload]):
        raise SetupError(f"Read after the upgrade: {error}")
    time.sleep(3)
    cluster.require_health()

    peers = [daemon for host, daemon in cluster.daemons.items() if host != RECEIVER]
    for daemon in peers:
        daemon.send_signal(signal.SIGSTOP)
    cluster.replace_disk(RECEIVER)
    if not context.arguments.control:
        with cluster.connect_client(RECEIVER) as client:
            flows = [coflow.ExpectedFlow(0, SENDER)]
            for coflow_id in range(1, 6):
                missed_spec = client.create_spec(coflow_id, flows, timeout=1.5)
                with contextlib.suppress(coflow.CoflowError):
                    client.send(missed_spec, 0, b"payload", SENDER).wait(15)
    time.sleep(2)
    cluster.restart_host(RECEIVER)
    for daemon in peers:
        daemon.send_signal(signal.SIGCONT)
    cluster.require_health()
    error = cluster.check_read(RECEIVER, spec, [payload])
    return [f"Read of a complete, unreleased coflow: {error}"] if error else []


def add_arguments(parser):
    parser.add_argument("--old-build-directory", type=Path, help="a build of 0.3.0")


run_scenario(check_replaced_disk, __doc__, add_arguments)
