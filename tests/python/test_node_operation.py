"""Drains, stops and reloads of daemons and embedded nodes, and their standard descriptors."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, wait_until
from host_support import enter_private_mount_namespace, skip_unless_command_succeeds

import coflow

EMBEDDED_JOB = """
import os, sys, coflow
if sys.argv[1] == "before_start":
    os.close(2)
node = coflow.Client.start_embedded("cluster.toml", "host0", data_directory="data0",
                                    socket_path=sys.argv[2])
if sys.argv[1] == "after_start":
    os.close(2)
os.chdir("/")
print("started", flush=True)
sys.stdin.read()
"""


def start_embedded_job(cluster: Cluster, directory: Path, start_process: Any, mode: str) -> Any:
    cluster.stop_host(0)
    command = [sys.executable, "-c", EMBEDDED_JOB, mode, cluster.get_socket_path(0)]
    job = start_process(command, cwd=directory, stdin=subprocess.PIPE)
    assert job.stdout.readline() == "started\n"
    return job


def test_embedded_node_reloads_after_a_chdir(
    cluster: Cluster, cluster_directory: Path, start_process: Any
) -> None:
    start_embedded_job(cluster, cluster_directory, start_process, "")
    result = cluster.run_cli(0, "reload", "--json")
    assert result.returncode == 0, result.stdout + result.stderr
    assert not json.loads(result.stdout)["needs_restart"]


@pytest.mark.parametrize("mode", ["before_start", "after_start"])
def test_closed_standard_error_of_an_embedded_node_is_not_reused(
    cluster: Cluster, cluster_directory: Path, start_process: Any, mode: str
) -> None:
    with coflow.Client(cluster.get_socket_path(1)) as lead:
        job = start_embedded_job(cluster, cluster_directory, start_process, mode)
        spec = lead.create_spec(1, [coflow.ExpectedFlow(0, receiver=0)], timeout=60)
        lead.open(spec, [coflow.ExpectedFlow(0, receiver=0)])
        lead.send(spec, 0, bytes(2 << 20), receiver=0).wait(60)
    assert os.readlink(f"/proc/{job.pid}/fd/2") == "/dev/null"


def test_closed_standard_descriptors_of_the_cli_are_not_reused(
    cluster: Cluster, start_process: Any
) -> None:
    cluster.get_process(0).send_signal(signal.SIGSTOP)
    command = start_process(
        ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", cluster.cli_path, "metrics"],
        env={**os.environ, "COFLOW_SOCKET": cluster.get_socket_path(0)},
    )
    directory = Path(f"/proc/{command.pid}/fd")

    def has_connected() -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(os.readlink(path).startswith("socket:") for path in directory.iterdir())
        return False

    wait_until(has_connected)
    assert [os.readlink(directory / str(number)) for number in range(3)] == ["/dev/null"] * 3


def test_drain_waits_for_a_gather_that_the_host_leads(
    cluster: Cluster, lead: coflow.Client, senders: list[coflow.Client]
) -> None:
    assert cluster.run_cli(0, "drain").returncode == 0
    is_called, can_reply = threading.Event(), threading.Event()

    def handle_request(request: coflow.Request) -> bytes:
        is_called.set()
        can_reply.wait(100)
        return b"reply"

    senders[0].serve("slow", handle_request)
    gather = lead.gather("slow", [1], timeout=55)
    assert is_called.wait(100)
    result = cluster.run_cli(0, "drain", "--timeout", "0")
    can_reply.set()
    assert result.returncode == 11 and "1 gather" in result.stdout
    assert gather.wait().status == "complete"
    assert cluster.run_cli(0, "drain").returncode == 0


def start_suspended_reader(
    cluster: Cluster, cluster_directory: Path, start_process: Any, server: coflow.Client
) -> Any:
    """Returns a stopped client of host 0 with an unread reply from `server`, a client of host 1."""
    is_called, can_reply = threading.Event(), threading.Event()

    def handle_request(request: coflow.Request) -> bytes:
        is_called.set()
        can_reply.wait(100)
        return bytes(8 << 20)

    server.serve("large", handle_request)
    reader = start_process(
        [cluster.cli_path, "gather", "large", "1", "-t", "55s", "-o", cluster_directory / "output"],
        env={**os.environ, "COFLOW_SOCKET": cluster.get_socket_path(0)},
    )
    assert is_called.wait(100)
    reader.send_signal(signal.SIGSTOP)
    can_reply.set()

    def has_no_gather() -> bool:
        metrics = json.loads(cluster.run_cli(0, "metrics", "--json").stdout)
        return metrics["node"]["running_gathers"] == 0

    wait_until(has_no_gather)
    return reader


def test_gathers_run_while_a_stop_waits_for_a_suspended_client(
    cluster: Cluster, cluster_directory: Path, start_process: Any, senders: list[coflow.Client]
) -> None:
    cluster.restart_host(0, "--drain-timeout-ms", "300000")
    senders[1].serve("echo", lambda request: b"reply")
    reader = start_suspended_reader(cluster, cluster_directory, start_process, senders[0])
    daemon = cluster.get_process(0)
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        daemon.terminate()
        for _ in range(20):
            assert lead.gather("echo", [2], timeout=30).wait().status == "complete"
    reader.send_signal(signal.SIGCONT)
    assert reader.wait(100) == 0
    assert daemon.wait(100) == 0


def test_stop_that_waits_for_a_suspended_client_defers_a_gather_that_it_would_end(
    cluster: Cluster, cluster_directory: Path, start_process: Any, senders: list[coflow.Client]
) -> None:
    cluster.restart_host(0, "--drain-timeout-ms", "5000")
    has_restarted = threading.Event()
    senders[0].serve("slow", lambda request: b"reply")
    senders[1].serve("slow", lambda request: b"reply" if has_restarted.wait(100) else b"")
    start_suspended_reader(cluster, cluster_directory, start_process, senders[0])
    daemon = cluster.get_process(0)
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        daemon.terminate()
        time.sleep(2)
        gather = lead.gather("slow", [1, 2], timeout=55)
        daemon.wait(100)
        cluster.start_host(0)
        has_restarted.set()
        assert gather.wait().status == "complete"


def test_reload_reports_a_new_address_of_the_hosts_name(
    cluster: Cluster, cluster_directory: Path
) -> None:
    cluster_file, hosts_file = cluster_directory / "cluster.toml", cluster_directory / "hosts"
    text = cluster_file.read_text()
    address = text.split('address = "')[1].split(":")[0]
    cluster_file.write_text(text.replace(address, "host0.test", 1))
    hosts_file.write_text(f"{address} host0.test\n")
    enter_private_mount_namespace()
    skip_unless_command_succeeds("mount", "--bind", hosts_file, "/etc/hosts")
    try:
        cluster.restart_host(0)
        assert not json.loads(cluster.run_cli(0, "reload", "--json").stdout)["needs_restart"]
        hosts_file.write_text("127.0.1.1 host0.test\n")
        assert json.loads(cluster.run_cli(0, "reload", "--json").stdout)["needs_restart"]
    finally:
        subprocess.run(["umount", "/etc/hosts"], check=True)


def test_long_call_does_not_end_the_gathers_of_a_stopping_daemon(
    cluster: Cluster, senders: list[coflow.Client]
) -> None:
    """Each gather must complete or be left to the next daemon, whichever the timing gives."""
    is_called, can_reply = threading.Event(), threading.Event()

    def handle_long_request(request: coflow.Request) -> bytes:
        is_called.set()
        can_reply.wait(100)
        return b"reply"

    def handle_short_request(request: coflow.Request) -> bytes:
        time.sleep(0.05)
        return b"reply"

    daemon = cluster.get_process(0)
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        lead.serve("long", handle_long_request)
        senders[1].serve("short", handle_short_request)
        # The client repeats a gather that has no reply yet.
        senders[0].serve("short", lambda request: b"reply")
        senders[0].gather("long", [0], timeout=55)
        assert is_called.wait(100)
        results = []

        def run_gathers() -> None:
            while not can_reply.is_set():
                results.append(lead.gather("short", [1, 2], timeout=55).wait().status)

        thread = threading.Thread(target=run_gathers)
        thread.start()
        daemon.terminate()
        daemon.wait(100)
        can_reply.set()
        cluster.start_host(0)
        thread.join()
    assert set(results) == {"complete"}
