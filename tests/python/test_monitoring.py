"""What an operator sees of real gathers and stored coflows: metrics, health and explanations."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import threading
import time

import pytest
from conftest import wait_until
from host_support import store_flow

import coflow

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2]
TIMEOUT = 60


@pytest.fixture
def metrics_host():
    return "127.0.0.1"


@pytest.fixture
def metrics_address(cluster, cluster_directory, metrics_host):
    """Restarts host 0 with a metrics_address, and returns its host and port."""
    is_ipv6 = ":" in metrics_host
    family = socket.AF_INET6 if is_ipv6 else socket.AF_INET
    try:
        with socket.create_server((metrics_host, 0), family=family) as server:
            port = server.getsockname()[1]
    except OSError:
        if not is_ipv6:
            raise
        pytest.skip("this machine has no IPv6 loopback address")
    text = f"[{metrics_host}]:{port}" if is_ipv6 else f"{metrics_host}:{port}"
    path = cluster_directory / "cluster.toml"
    path.write_text(path.read_text().replace("id = 0", f'id = 0\nmetrics_address = "{text}"'))
    cluster.kill_host(0)
    cluster.start_host(0)
    return metrics_host, port


@pytest.fixture
def fetch_page(metrics_address):
    """The function returns an HTTP status and a body."""

    def fetch(page):
        connection = http.client.HTTPConnection(*metrics_address, timeout=TIMEOUT)
        with contextlib.closing(connection):
            connection.request("GET", page)
            response = connection.getresponse()
            return response.status, response.read().decode("ascii")

    return fetch


@pytest.fixture
def run_cli(cluster):
    def run(*arguments):
        result = cluster.run_cli(0, *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    return run


def test_outcomes_are_counted_by_user_service_and_reason(fetch_page, lead, senders):
    service = 'a"\\\né'
    senders[0].serve(service, lambda request: b"hits")
    for shards in ([1], [1], [1, 2]):
        lead.gather(service, shards, timeout=TIMEOUT).wait()
    spec = lead.create_spec(1, [0], timeout=TIMEOUT)
    lead.open(spec, [0])
    senders[0].send(spec, 0, b"stored").wait()

    lines = fetch_page("/metrics")[1].splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    gathers = rf'api="gather",user="{os.geteuid()}",service="a\\\"\\\\\\n\\xc3\\xa9"'
    stored = f'api="stored",user="{os.geteuid()}",service=""'
    assert samples[f'coflow_outcomes_total{{{gathers},miss_reason="none"}}'] == "2"
    assert samples[f'coflow_outcomes_total{{{gathers},miss_reason="shard_failed"}}'] == "1"
    assert samples[f'coflow_outcomes_total{{{gathers},miss_reason="deadline"}}'] == "0"
    assert samples[f"coflow_outcome_bytes_total{{{gathers}}}"] == "12"
    assert samples[f'coflow_latency_seconds_bucket{{{gathers},le="60"}}'] == "2"
    assert samples[f'coflow_slack_ratio_bucket{{{gathers},le="0.25"}}'] == "0"
    assert samples[f'coflow_slack_ratio_bucket{{{gathers},le="+Inf"}}'] == "2"
    assert samples[f'coflow_outcomes_total{{{stored},miss_reason="none"}}'] == "1"


def test_service_histograms_separate_queue_time_from_handler_time(fetch_page, lead):
    lead.serve("test#1", lambda request: time.sleep(0.03) or b"hits")
    assert lead.gather("test#1", [0, 0, 0], timeout=TIMEOUT).wait().reply_count == 3

    lines = fetch_page("/metrics")[1].splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    labels = f'user="{os.geteuid()}",service="test#1"'
    assert samples[f"coflow_service_queue_time_seconds_count{{{labels}}}"] == "3"
    assert float(samples[f"coflow_service_queue_time_seconds_sum{{{labels}}}"]) >= 0.03
    assert samples[f"coflow_service_handler_time_seconds_count{{{labels}}}"] == "3"
    assert samples[f'coflow_service_handler_time_seconds_bucket{{{labels},le="0.02"}}'] == "0"
    gathers = f'api="gather",user="{os.geteuid()}",service="test"'
    assert samples[f'coflow_outcomes_total{{{gathers},miss_reason="none"}}'] == "1"


def test_gather_with_its_required_replies_is_no_failure(fetch_page, run_cli, lead, senders):
    senders[0].serve("search", lambda request: b"hits")
    gather = lead.gather("search", [1, 1, 1, 2], timeout=TIMEOUT, required_reply_count=3)
    assert gather.wait().miss_reason == coflow.MissReason.SHARD_FAILED

    lines = fetch_page("/metrics")[1].splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    labels = f'api="gather",user="{os.geteuid()}",service="search"'
    assert samples[f'coflow_outcomes_total{{{labels},miss_reason="enough_replies"}}'] == "1"
    assert samples[f'coflow_outcomes_total{{{labels},miss_reason="shard_failed"}}'] == "0"
    assert samples[f"coflow_coverage_ratio_sum{{{labels}}}"] == "0.75"
    assert samples[f"coflow_last_replies_total{{{labels}}}"] == "1"
    assert run_cli("explain") == "no recent miss\n"


def test_stuck_service_shows_in_health_doctor_peers_and_metrics(cluster, fetch_page, lead):
    has_started, may_return = threading.Event(), threading.Event()

    def block(request):
        has_started.set()
        may_return.wait()
        return b"hits"

    assert fetch_page("/health/search")[0] == 503
    lead.serve("search", block)
    wait_until(lambda: fetch_page("/health/search") == (200, "ok\n"))
    try:
        wait_until(lambda: lead.gather("search", [0], timeout=0.5).wait() and has_started.is_set())
        note = '; service "search" has 1 of 1 workers stuck\n'
        wait_until(lambda: fetch_page("/health") == (200, "ok" + note))
        assert fetch_page("/health/search") == (503, "the service is stuck" + note)
        assert re.search(r"(?m)^coflow_service_stuck_workers\{.*\} 1$", fetch_page("/metrics")[1])
        doctor = cluster.run_cli(0, "doctor")
        assert doctor.returncode == 11
        assert re.search(r'failure +services +service "search" .* is stuck', doctor.stdout)
        peers_command = ("peers", "--service", "search")
        wait_until(
            lambda: re.search("host0 +stuck_service", cluster.run_cli(1, *peers_command).stdout)
        )
    finally:
        may_return.set()
    wait_until(lambda: fetch_page("/health/search") == (200, "ok\n"))


def test_health_of_a_service_decodes_its_name(fetch_page, lead):
    for name, path in ("search#1", "search%231"), ("é a+b", "%C3%a9%20a+b"), ("100%", "100%25"):
        lead.serve(name, lambda request: b"hits")
        wait_until(lambda: fetch_page(f"/health/{path}") == (200, "ok\n"))
    assert fetch_page("/health/100%")[0] == 200
    assert fetch_page("/health/search%25231")[0] == 503


def test_alert_rules_and_docs_use_only_exported_metrics(fetch_page, lead):
    lead.serve("test", lambda request: b"hits")
    lead.gather("absent", [0], timeout=TIMEOUT).wait()
    pattern = re.compile(r"\bcoflow_\w+(?![\w:])")
    exported_names = set(pattern.findall(fetch_page("/metrics")[1]))
    for path in ("packaging/prometheus/alerts.yml", "docs/monitoring.md"):
        names = set(pattern.findall((SOURCE_DIRECTORY / path).read_text()))
        assert names and names - exported_names == set()


def test_health_fails_while_the_host_is_draining(fetch_page, run_cli):
    wait_until(lambda: fetch_page("/health") == (200, "ok\n"))
    run_cli("drain")
    wait_until(lambda: fetch_page("/health") == (503, "the host is draining\n"))
    run_cli("undrain")
    wait_until(lambda: fetch_page("/health") == (200, "ok\n"))
    assert fetch_page("/other")[0] == 404


def test_health_fails_until_a_host_without_a_quorum_is_recovered(
    cluster, fetch_page, run_cli, lead, senders, tmp_path
):
    store_flow(lead, senders[0], b"bytes")
    for host in (0, 2):
        cluster.kill_host(host)
        (cluster.get_data_directory(host) / "directory_id").unlink()
    log_path = tmp_path / "host0.log"
    with open(log_path, "w") as log:
        cluster.start_host(0, stderr=log)
    cluster.start_host(2)
    wait_until(lambda: "coflow recover" in fetch_page("/health")[1])
    assert fetch_page("/health")[0] == 503
    assert "\ncoflow_needs_recovery 1\n" in fetch_page("/metrics")[1]
    wait_until(lambda: "event=needs_recovery" in log_path.read_text())
    run_cli("recover")
    wait_until(lambda: fetch_page("/health") == (200, "ok; quarantined coflows: 1\n"))
    wait_until(lambda: "event=quorum_restored" in log_path.read_text())
    run_cli("recover", "--assume-current")
    wait_until(lambda: fetch_page("/health") == (200, "ok\n"))


@pytest.mark.parametrize("metrics_host", ["::1"])
def test_metrics_address_may_be_ipv6(fetch_page):
    wait_until(lambda: fetch_page("/health") == (200, "ok\n"))


def test_first_scrape_after_the_loss_of_a_holder_counts_its_flow(
    cluster, fetch_page, lead, senders
):
    def count_unrepaired_flows():
        page = fetch_page("/metrics")[1]
        return int(re.search(r"^coflow_unrepaired_flows (\d+)", page, re.MULTILINE)[1])

    store_flow(lead, senders[0], b"bytes")
    wait_until(lambda: count_unrepaired_flows() == 0)
    cluster.kill_host(1)
    assert count_unrepaired_flows() > 0


def test_idle_connections_delay_neither_health_nor_a_stop(cluster, metrics_address, fetch_page):
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(metrics_address, TIMEOUT))
            for _ in range(100)
        ]
        connections[-2].sendall(b"GET /other HT")
        wait_until(lambda: fetch_page("/health") == (200, "ok\n"))
        assert connections[0].recv(1) == b""  # A newer connection replaced it.
        # This one is still open, so /health did not wait for its end.
        connections[-2].sendall(b"TP/1.1\r\n\r\n")
        assert connections[-2].recv(100).startswith(b"HTTP/1.1 404 ")
        cluster.get_process(0).terminate()
        assert cluster.get_process(0).wait(TIMEOUT) == 0


@pytest.mark.parametrize(
    "request_bytes, expected_pattern",
    [
        (b"HEAD /metrics?a=b HTTP/1.1\r\n\r\n", rb"HTTP/1.1 200 .*close\r\n\r\n"),
        (b"\xff\x00\n\n", rb"HTTP/1.1 400 .*"),
        (b"a" * 16384, rb""),
    ],
    ids=["head", "malformed", "long_header"],
)
def test_unusual_http_request(metrics_address, request_bytes, expected_pattern):
    with socket.create_connection(metrics_address, TIMEOUT) as connection:
        connection.sendall(request_bytes)
        assert re.fullmatch(expected_pattern, connection.makefile("rb").read(), re.DOTALL)


def test_metric_names_follow_the_prometheus_conventions(fetch_page, lead, senders):
    lead.serve("search", lambda request: b"hits")
    lead.gather("search", [0], timeout=TIMEOUT).wait()
    page = fetch_page("/metrics")[1]
    assert re.findall(r"# TYPE (\w+_(?:count|sum|bucket|total)) gauge", page) == []
    if shutil.which("promtool"):  # `make check-alerts` puts it in PATH.
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)


def test_deadline_of_a_gather_is_listed_with_its_unreachable_shard(cluster, lead, senders, run_cli):
    assert run_cli("explain") == "no recent miss\n"
    senders[0].serve("search", lambda request: b"hits")
    cluster.kill_host(2)
    lead.gather("search", [1, 2], timeout=3, coflow_id=7).wait()
    wait_until(lambda: json.loads(run_cli("explain", "--json"))["misses"])
    assert re.search(r'7 .* "search" +deadline +1/2 +host2, no_response', run_cli("explain"))
    assert run_cli("explain", "--service", "other") == "no recent miss\n"
    assert "Shard 1 on host2: the host was unreachable" in run_cli("explain", "7")


def test_explain_names_a_lead_that_was_not_running(cluster, lead, senders, run_cli):
    requests = []
    senders[0].serve("search", requests.append)
    gather = lead.gather("search", [1], timeout=3, coflow_id=7)
    wait_until(lambda: requests)
    cluster.get_process(0).send_signal(signal.SIGSTOP)
    assert gather.wait().miss_reason == coflow.MissReason.DEADLINE
    time.sleep(1)
    cluster.get_process(0).send_signal(signal.SIGCONT)
    assert re.search("The node of host0 ran .* behind its timers", run_cli("explain", "7"))


def test_path_slower_than_link_mbps_is_named(cluster, cluster_directory, fetch_page, run_cli):
    path = cluster_directory / "cluster.toml"
    path.write_text(path.read_text().replace("[shaping]", "[shaping]\npath_mbps = 10"))
    for host_id in (0, 1):
        cluster.restart_host(host_id)
    with (
        coflow.Client(cluster.get_socket_path(0)) as shard,
        coflow.Client(cluster.get_socket_path(1)) as lead,
    ):
        shard.serve("search", lambda request: bytes(8_000_000))
        gathers = []

        # The gauge is a current value, which returns to link_mbps when the port is not busy.
        def is_path_the_bottleneck():
            if not gathers or gathers[-1].is_done():
                gathers.append(lead.gather("search", [0], timeout=3, coflow_id=len(gathers)))
            return 'coflow_bottleneck{side="egress",resource="path"} 1' in fetch_page("/metrics")[1]

        wait_until(is_path_the_bottleneck)
        assert all(gather.wait().status == "missed" for gather in gathers)
        spec = lead.create_spec(1000, [0], timeout=3)
        lead.open(spec, [0])
        shard.send(spec, 0, bytes(8_000_000))
        assert lead.wait(spec).status == "missed"
    assert "the path did not deliver" in cluster.run_cli(1, "explain", "1000").stdout
    explanation = cluster.run_cli(1, "explain", "0").stdout
    assert re.search("limited by the host's path|the path from host0", explanation)
