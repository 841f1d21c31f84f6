"""Cases in which a command could report something that is not true."""

import contextlib
import json
import select
import socket
import subprocess
import time

from conftest import HOST_COUNT, wait_until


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
