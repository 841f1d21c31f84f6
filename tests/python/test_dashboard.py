"""Runs every query of the Grafana dashboard against a Prometheus that scrapes a loaded cluster."""

import contextlib
import http.client
import json
import math
import pathlib
import re
import shutil
import socket
import string
import threading
import time
import urllib.parse

import pytest
from conftest import HOST_COUNT, find_free_addresses, wait_until
from host_support import store_flow

DASHBOARD_PATH = pathlib.Path(__file__).parents[2] / "packaging/grafana/dashboard.json"
DASHBOARD = json.loads(DASHBOARD_PATH.read_text())
PANELS = {panel["title"]: panel for panel in DASHBOARD["panels"] if panel["type"] != "row"}
ALL_VALUES = {"job": "coflow", "instance": ".*", "service": ".*", "__rate_interval": "5m"}
HANDLER_SECONDS = 0.05
TIMEOUT = 60


class Prometheus:
    def __init__(self, address, targets):
        self._address = address
        self.targets = targets

    def fetch_data(self, path, parameters):
        connection = http.client.HTTPConnection(self._address, timeout=TIMEOUT)
        with contextlib.closing(connection):
            connection.request("GET", f"/api/v1/{path}?{urllib.parse.urlencode(parameters)}")
            response = connection.getresponse()
            body = response.read()
        if response.status == http.HTTPStatus.SERVICE_UNAVAILABLE:
            raise ConnectionError("Prometheus is starting")
        assert response.status == http.HTTPStatus.OK, f"{parameters}: {body}"
        return json.loads(body)["data"]

    def is_ready(self):
        with contextlib.suppress(ConnectionError):
            return len(self.fetch_data("query", {"query": "up == 1"})["result"]) == HOST_COUNT

    def query_target(self, target, **variables):
        """Returns the finite values by legend. A legend must identify one series."""
        query = string.Template(target["expr"]).substitute(ALL_VALUES | variables)
        values = {}
        for series in self.fetch_data("query", {"query": query})["result"]:
            labels = {"version": "", **series["metric"]}
            legend = re.sub(r"{{(\w+)}}", lambda m: labels[m[1]], target.get("legendFormat", ""))
            assert legend.strip() not in values, query
            values[legend.strip()] = float(series["value"][1])
        return {legend: value for legend, value in values.items() if math.isfinite(value)}

    def query_panel(self, title, **variables):
        targets = PANELS[title]["targets"]
        return dict(item for t in targets for item in self.query_target(t, **variables).items())


@pytest.fixture
def prometheus(cluster, cluster_directory, start_process):
    if not shutil.which("prometheus"):
        pytest.skip("prometheus is not in PATH; `make check-alerts` puts it there")
    host = find_free_addresses(1)[0].partition(":")[0]
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server((host, 0))) for _ in range(4)]
        address, *targets = (f"{host}:{server.getsockname()[1]}" for server in servers)
    path = cluster_directory / "cluster.toml"
    for host_id, target in enumerate(targets):
        line = f"id = {host_id}"
        path.write_text(path.read_text().replace(line, f'{line}\nmetrics_address = "{target}"'))
        cluster.restart_host(host_id)
    job = {"job_name": "coflow", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (cluster_directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--log.level=error"]
    start_process(
        ["prometheus", *options, f"--web.listen-address={address}"], cwd=cluster_directory
    )
    server = Prometheus(address, targets)
    wait_until(server.is_ready)
    return server


@pytest.fixture
def load(prometheus, lead, senders):
    """The function runs a round of gathers and a stored coflow. Host 2 has a stuck service."""
    release_event = threading.Event()
    for shard_id, sender in enumerate(senders):
        sender.serve("search", lambda request: bytes(50_000), shard_ids=[shard_id])
    senders[0].serve("slow", lambda request: time.sleep(HANDLER_SECONDS) or b"hits")
    senders[0].serve("partial", lambda request: b"hits")
    senders[0].serve("failing", lambda request: b"hits")
    senders[1].serve("stuck", lambda request: release_event.wait() and b"")

    def run_round():
        gathers = [lead.gather("search", shard_ids=[0, 1], timeout=TIMEOUT) for _ in range(20)]
        gathers += [
            lead.gather("slow", [1], timeout=TIMEOUT),
            lead.gather("partial", [1, 2], timeout=TIMEOUT, required_reply_count=1),
            lead.gather("failing", [1, 2], timeout=TIMEOUT),
            lead.gather("stuck", [2], timeout=0.2),
        ]
        store_flow(lead, senders[0], b"bytes")
        for gather in gathers:
            gather.wait()

    yield run_round
    release_event.set()


def test_every_query_has_data_and_shows_the_planted_faults(cluster, prometheus, load):
    def list_empty_queries():
        targets = (target for panel in PANELS.values() for target in panel["targets"])
        return [target["expr"] for target in targets if not prometheus.query_target(target)]

    def shows_every_service():
        load()
        has_services = len(prometheus.query_panel("On time by service")) == 5
        return has_services and prometheus.query_panel("Stuck workers") == {"": 1}

    def shows_slow_handler():
        load()
        return f"{first_shard} slow" in prometheus.query_panel("Handler time, p99")

    _, first_shard, second_shard = prometheus.targets
    wait_until(shows_every_service)
    wait_until(shows_slow_handler)  # A rate needs two scrapes of that host too.
    deadline = time.monotonic() + TIMEOUT
    while empty_queries := list_empty_queries():
        assert time.monotonic() < deadline, empty_queries
        load()

    query = prometheus.query_panel
    successes = {"search": 1, "slow": 1, "partial": 1, "failing": 0, "stuck": 0}
    assert query("On time by service") == pytest.approx(successes)
    coverages = successes | {"partial": 0.5, "failing": 0.5}
    assert query("Coverage by service") == pytest.approx(coverages)
    assert 0 < query("Gathers on time")[""] < 1
    assert query("Gathers on time", service="search|partial") == pytest.approx({"": 1})
    assert query("Failures by reason", service="failing")["shard_failed"] > 0
    assert query("Time of the last reply", service="slow")["handler"] >= HANDLER_SECONDS / 2
    assert query("Handler time, p99")[f"{first_shard} slow"] >= HANDLER_SECONDS
    assert query("Busy workers")[f"{second_shard} stuck"] == 1
    assert query("Outliers and stuck workers by host")[f"{second_shard} stuck stuck"] == 1
    assert query("Stuck workers", instance=first_shard) == {"": 0}
    assert query("Stored coflows on time") == pytest.approx({"on time": 1})

    values = {}
    for variable in DASHBOARD["templating"]["list"]:
        if variable["type"] == "query":
            text = string.Template(variable["query"]).substitute(ALL_VALUES)
            selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", text).groups()
            data = prometheus.fetch_data(f"label/{label}/values", {"match[]": selector})
            values[variable["name"]] = set(data) - {""}
    assert values == {"job": {"coflow"}, "instance": {*prometheus.targets}, "service": {*successes}}

    assert query("Nodes down") == {"": 0}
    cluster.kill_host(1)
    wait_until(lambda: query("Nodes down") == {"": 1})
