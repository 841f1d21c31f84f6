"""Cases in which a command could report something that is not true."""

import contextlib
import json
import re
import select
import signal
import socket
import subprocess
import time

from conftest import HOST_COUNT, find_free_addresses, wait_until
from host_support import open_coflow, store_flow

import coflow


def run_json(cluster, host_id, *arguments):
    return json.loads(cluster.run_cli(host_id, *arguments, "--json").stdout)


def get_finding(cluster, host_id, check):
    findings = run_json(cluster, host_id, "doctor")["findings"]
    return next(finding for finding in findings if finding["check"] == check)


def test_doctor_compares_the_secrets_of_inactive_keys(cluster, cluster_directory):
    key_path = cluster_directory / "cluster.key"
    original_keys = key_path.read_text()
    for host_id in range(HOST_COUNT):
        key_path.write_text(original_keys)
        subprocess.run([cluster.cli_path, "key", "add", key_path], check=True)
        assert cluster.run_cli(host_id, "reload").returncode == 0
    assert "key 1 has another secret" in get_finding(cluster, 0, "keys")["message"]
    for host_id in range(HOST_COUNT):
        assert cluster.run_cli(host_id, "reload").returncode == 0
    assert get_finding(cluster, 0, "keys")["severity"] == "ok"


def test_daemon_reports_the_bytes_of_its_second_copies(cluster, lead, senders):
    spec = lead.create_spec(1, [0], timeout=300)
    lead.open(spec, [0])
    senders[0].send(spec, 0, bytes(100_000)).wait()
    assert run_json(cluster, 1, "status")["node"]["held_copy_bytes"] == 100_000
    lead.release(spec)
    wait_until(lambda: run_json(cluster, 1, "status")["node"]["held_copy_bytes"] == 0)


def test_explain_distinguishes_coflows_with_one_id(cluster, lead):
    specs = []
    for is_cancelled in (True, False):
        specs.append(lead.create_spec(7, [0], timeout=5))
        lead.open(specs[-1], [0])
        if is_cancelled:
            lead.cancel(specs[-1])
    for spec in specs:
        lead.wait(spec)
    for spec in specs:
        actual_reason = run_json(cluster, 0, "explain", str(spec))["miss_reason"]
        assert actual_reason == lead.get_status(spec).miss_reason


def forward_until_request_after(listener, daemon_path, marker):
    """A proxy that ends at the first request after the daemon has sent `marker`."""
    peers, has_seen_marker = {}, False
    with contextlib.ExitStack() as stack:
        while True:
            (source, *_), _, _ = select.select([listener, *peers], [], [], 60)
            if source is listener:
                client = stack.enter_context(listener.accept()[0])
                daemon = stack.enter_context(socket.socket(socket.AF_UNIX))
                daemon.connect(daemon_path)
                peers |= {client: daemon, daemon: client}
            elif not (data := source.recv(1 << 16)):
                del peers[peers.pop(source)]
            elif has_seen_marker and source.getsockname() == listener.getsockname():
                return
            else:
                has_seen_marker |= marker in data
                peers[source].sendall(data)


def test_recv_fails_if_it_cannot_tell_whether_the_coflow_finished_late(
    cluster, cluster_directory, lead, senders, start_process
):
    payload = b"the bytes of the flow"
    spec = lead.create_spec(1, [0], timeout=1.1, finish_late=True)
    lead.open(spec, [0])
    time.sleep(1.2)
    senders[0].send(spec, 0, payload).wait()
    proxy_path, output_directory = str(cluster_directory / "proxy"), cluster_directory / "output"
    arguments = ["recv", str(spec), "-o", output_directory]
    with socket.create_server(proxy_path, family=socket.AF_UNIX) as listener:
        process = start_process([cluster.cli_path, *arguments, "--json", "--socket", proxy_path])
        forward_until_request_after(listener, cluster.get_socket_path(0), payload)
    assert process.wait(120) == 5
    assert cluster.run_cli(0, *arguments).returncode == 3
    assert (output_directory / "flow-0").read_bytes() == payload


def test_explain_describes_a_gather_before_the_host_has_caught_up(cluster, lead):
    cluster.stop_host(2)
    cluster.restart_host(0)
    wait_until(
        lambda: lead.gather("test", [2], timeout=0.3, coflow_id=77).wait().miss_reason
        != "node_lost"
    )
    wait_until(lambda: run_json(cluster, 0, "explain")["misses"])
    assert run_json(cluster, 0, "status")["node"]["catching_up"] == 1
    assert run_json(cluster, 0, "explain", "77")["service"] == "test"


def test_superseded_daemon_does_not_pass_for_an_empty_healthy_one(
    cluster, cluster_directory, start_process, senders
):
    def store_flow_on_host_zero(socket_path):
        with coflow.Client(socket_path) as client:
            store_flow(client, senders[0], b"data")

    def set_cluster_file(text):
        cluster_file.write_text(text)
        for host_id in (1, 2):
            assert cluster.run_cli(host_id, "reload").returncode == 0

    def refuses_stored_coflows():
        with coflow.Client(cluster.get_socket_path(0)) as client:
            try:
                client.cancel(open_coflow(client, timeout=1))
            except coflow.CoflowError as error:
                return "another daemon has run" in str(error)

    cluster_file = cluster_directory / "cluster.toml"
    original_text = cluster_file.read_text()
    store_flow_on_host_zero(cluster.get_socket_path(0))
    cluster.get_process(0).send_signal(signal.SIGSTOP)
    new_address = f'address = "{find_free_addresses(1)[0]}"'
    set_cluster_file(re.sub('address = ".*"', new_address, original_text, count=1))
    new_socket = cluster_directory / "new.sock"
    options = ["--socket", new_socket, "--data-directory", cluster_directory / "new"]
    replacement = start_process(cluster.build_daemon_command(0, *options))
    status_command = [cluster.cli_path, "status", "--socket", new_socket]
    wait_until(lambda: subprocess.run(status_command, capture_output=True).returncode == 0)
    store_flow_on_host_zero(str(new_socket))
    replacement.kill()
    set_cluster_file(original_text)
    cluster.get_process(0).send_signal(signal.SIGCONT)
    wait_until(refuses_stored_coflows)
    for command in (["list"], ["prune", "--older-than=1s"], ["doctor"], ["drain", "--timeout=1s"]):
        result = cluster.run_cli(0, *command)
        assert result.returncode != 0 and "another daemon has run" in result.stdout + result.stderr
    assert "another daemon has run" in cluster.run_cli(0, "status").stdout
    cluster.restart_host(0)
    wait_until(lambda: cluster.run_cli(0, "list").returncode == 0)
    assert cluster.run_cli(0, "list").stdout.count("complete") == 2
    assert get_finding(cluster, 0, "daemon")["severity"] == "ok"


def test_release_does_not_report_a_flow_that_the_host_has_never_had(cluster, lead, senders):
    spec = open_coflow(lead, flow_count=2)
    for send in [senders[0].send(spec, flow_id, b"data") for flow_id in range(2)]:
        send.wait(60)
    coflow_id = str(spec.id)
    for flow_ids, exit_code in [("2", 7), ("1", 0), ("1", 0), ("1-2", 7)]:
        assert cluster.run_cli(0, "release", coflow_id, "--only", flow_ids).returncode == exit_code
    lead.release(spec)
    assert "has none of flows 2" in cluster.run_cli(0, "release", coflow_id, "--only", "2").stdout
