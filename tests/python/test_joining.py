"""Hosts that join without a cluster file, and the commands that show the directory."""

import asyncio
import contextlib
import json
import re
import signal
import subprocess
import time
import tomllib

import pytest
from conftest import find_free_addresses, wait_until

import coflow

TIMEOUT = 60


class Joiners:
    """Daemons that join. The first one starts the cluster."""

    def __init__(self, build_directory, directory, start_process):
        self._binaries = build_directory / "bin"
        self._directory = directory
        self._start_process = start_process
        self.key_file = directory / "joiner.key"
        self.seed = find_free_addresses(1)[0]
        subprocess.run([self._binaries / "coflow", "key", "generate", self.key_file], check=True)

    def get_socket_path(self, name):
        return self._directory / f"{name}.sock"

    def build_command(self, name, *arguments):
        command = [self._binaries / "coflowd", "--join", self.seed, "--key-file", self.key_file]
        return [*command, "--host", name, "--socket", self.get_socket_path(name), *arguments]

    def start_daemon(self, name, *arguments, bind_address="127.0.0.1:0"):
        command = self.build_command(name, "--bind-address", bind_address, *arguments)
        daemon = self._start_process(command)

        def accepts_clients():
            assert daemon.poll() is None
            return self.run_cli(name, "status").returncode == 0

        wait_until(accepts_clients)
        return daemon

    def run_cli(self, name, *arguments):
        command = [self._binaries / "coflow", *arguments, "--socket", self.get_socket_path(name)]
        return subprocess.run(command, capture_output=True, text=True, timeout=120)

    def list_hosts(self, name):
        lines = self.run_cli(name, "hosts", "--json").stdout.splitlines()
        return {host["name"]: host for host in map(json.loads, lines)}


@pytest.fixture
def joiners(build_directory, cluster_directory, start_process):
    joiners = Joiners(build_directory, cluster_directory, start_process)
    joiners.start_daemon("first", bind_address=joiners.seed)
    return joiners


def serve_shards(client, shard_ids):
    def handle(request):
        return b"%d" % request.shard_id

    client.serve("search", handle, shard_ids=shard_ids)


def wait_until_gathered(client, shard_ids):
    def gathers_every_shard():
        with contextlib.suppress(coflow.CoflowError):
            replies = sorted(client.gather("search", shard_ids=shard_ids, timeout=5))
            return [reply.payload for reply in replies] == [b"%d" % id for id in shard_ids]

    wait_until(gathers_every_shard)


def test_hosts_lists_labels_and_shards(joiners):
    joiners.start_daemon("second", "--rack", "r1", "--zone", "east")
    with coflow.Client(joiners.get_socket_path("second")) as client:
        client.serve("a b", bytes, shard_ids=[0, 1, 2, 7], version="v1")
        wait_until(lambda: joiners.list_hosts("first").get("second", {}).get("registrations"))
        host = joiners.list_hosts("first")["second"]
        assert (host["id"], host["rack"], host["zone"]) == (client.host_id, "r1", "east")
        assert (host["is_joiner"], host["state"]) == (True, "live")
        assert host["registrations"][0]["shard_ids"] == [0, 1, 2, 7]
        assert '"a b"@v1 [0-2,7]' in joiners.run_cli("first", "hosts").stdout


def test_hosts_lists_the_cluster_file_while_the_directory_is_inactive(cluster):
    hosts = list(map(json.loads, cluster.run_cli(0, "hosts", "--json").stdout.splitlines()))
    assert [(host["name"], host["state"]) for host in hosts] == [
        (f"host{host_id}", "unknown") for host_id in range(3)
    ]


def test_gather_on_a_listed_host_names_joiners(cluster, cluster_directory):
    cluster_file = tomllib.loads((cluster_directory / "cluster.toml").read_text())
    arguments = cluster_file["hosts"][0]["address"], cluster_directory / "cluster.key"
    with coflow.Client.join_cluster(*arguments, name="leaf") as joiner:
        serve_shards(joiner, [4])

        def prints_the_name(*shards):
            return "leaf" in cluster.run_cli(1, "gather", "search", *shards).stdout

        wait_until(lambda: prints_the_name("--shard-ids", "4"))
        wait_until(lambda: prints_the_name("leaf", "--shard-ids", "4"))
        with coflow.Client.join_cluster(*arguments, name="leaf"):
            wait_until(lambda: "2 hosts" in cluster.run_cli(1, "gather", "search", "leaf").stderr)


def test_doctor_and_peers_on_a_listed_host_probe_joiners(cluster, cluster_directory):
    cluster_file = tomllib.loads((cluster_directory / "cluster.toml").read_text())
    arguments = cluster_file["hosts"][0]["address"], cluster_directory / "cluster.key"
    with coflow.Client.join_cluster(*arguments, name="leaf") as joiner:
        serve_shards(joiner, [4])
        wait_until(lambda: "3 of 3 answered" in cluster.run_cli(1, "doctor").stdout)
        output = cluster.run_cli(1, "doctor", "--timeout", "30s", "--json").stdout
        findings = {item["check"]: item["severity"] for item in json.loads(output)["findings"]}
        assert findings["keys"] == findings["settings"] == "ok"
        output = cluster.run_cli(1, "peers", "--service=search", "--timeout=30s", "--json").stdout
        states = {row["host"]: row["state"] for row in json.loads(output)["hosts"]}
        assert (states["leaf"]["worker_count"], states["host2"]["worker_count"]) == (1, 0)


def test_shards_reports_too_few_replicas(joiners):
    assert joiners.run_cli("first", "shards", "search").returncode == 7
    with (
        coflow.Client(joiners.get_socket_path("first")) as first,
        coflow.Client.join_cluster(joiners.seed, joiners.key_file, name="second") as second,
    ):
        serve_shards(first, [0, 1])
        serve_shards(second, [1, 2])
        wait_until_gathered(first, [0, 1, 2])
        assert joiners.run_cli("first", "shards", "search").returncode == 0
        result = joiners.run_cli("first", "shards", "search", "--min-replicas", "2")
        assert result.returncode == 11 and "of the shards 0,2" in result.stderr
        result = joiners.run_cli("first", "shards", "search", "--shard-count", "4", "--json")
        shards = map(json.loads, result.stdout.splitlines())
        assert [
            (shard["live_replica_count"], shard["has_too_few_replicas"]) for shard in shards
        ] == [
            (1, False),
            (2, False),
            (1, False),
            (0, True),
        ]


def test_commands_do_not_take_a_silent_seed_for_an_absent_one(
    build_directory, cluster_directory, start_process
):
    """K2120 and K2127."""
    joiners = Joiners(build_directory, cluster_directory, start_process)
    seed = joiners.start_daemon("first", bind_address=joiners.seed)
    joiners.start_daemon("second")
    with (
        coflow.Client(joiners.get_socket_path("first")) as first,
        coflow.Client(joiners.get_socket_path("second")) as second,
    ):
        serve_shards(first, [0])
        wait_until_gathered(second, [0])
        seed.kill()
        wait_until(lambda: list(joiners.list_hosts("second")) == ["second"])
        assert joiners.run_cli("second", "shards", "search").returncode == 5
        doctor = joiners.run_cli("second", "doctor")
        assert doctor.returncode == 11 and "neither its seeds" in doctor.stdout
        serve_shards(second, [1])
        result = joiners.run_cli("second", "shards", "search")
        assert result.returncode == 11 and "of the shards 0" in result.stderr


def test_drain_of_a_rack_waits_for_a_silent_joiner(joiners):
    """K2126."""
    joiners.start_daemon("second", "--rack", "r1")
    daemon = joiners.start_daemon("third", "--rack", "r1")
    wait_until(lambda: "third" in joiners.list_hosts("first"))
    daemon.send_signal(signal.SIGSTOP)
    wait_until(lambda: "third" not in joiners.list_hosts("first"))
    result = joiners.run_cli("first", "drain", "--rack", "r1", "--timeout", "0")
    assert result.returncode == 11 and "third: does not respond" in result.stdout
    daemon.send_signal(signal.SIGCONT)
    result = joiners.run_cli("first", "drain", "--rack", "r1", "--timeout", "100s")
    assert result.returncode == 0 and "third: drained" in result.stdout


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_joiner_leaves_and_its_job_follows_it_to_another_id(joiners, signal_number):
    daemon = joiners.start_daemon("second")
    with (
        coflow.Client(joiners.get_socket_path("first")) as lead,
        coflow.Client(joiners.get_socket_path("second")) as server,
    ):
        serve_shards(server, [5])
        wait_until_gathered(lead, [5])
        daemon.send_signal(signal_number)
        wait_until(lambda: list(joiners.list_hosts("first")) == ["first"])
        joiners.start_daemon("second", bind_address=find_free_addresses(1)[0])
        wait_until_gathered(lead, [5])
        assert joiners.list_hosts("first")["second"]["id"] == server.host_id


def test_joiner_follows_a_key_rotation(joiners, build_directory):
    joiners.start_daemon("second")
    for step in (["add"], ["activate", "1"], ["remove", "0"]):
        command = [build_directory / "bin/coflow", "key", step[0], joiners.key_file, *step[1:]]
        subprocess.run(command, check=True)
        assert joiners.run_cli("first", "reload").returncode == 0
        assert joiners.run_cli("second", "reload").returncode == 0
    joiners.start_daemon("third")
    wait_until(lambda: len(joiners.list_hosts("second")) == 3)
    result = joiners.run_cli("third", "doctor", "--timeout", "30s", "--json")
    findings = {item["check"]: item["severity"] for item in json.loads(result.stdout)["findings"]}
    assert findings["keys"] == findings["settings"] == "ok"


def test_async_client_joins(joiners):
    async def get_host_id():
        async with await coflow.AsyncClient.join_cluster(joiners.seed, joiners.key_file) as client:
            return client.host_id

    assert asyncio.run(get_host_id()) >= 32768


@pytest.mark.parametrize("arguments", [["--data-directory", "data"], ["--cluster", "cluster.toml"]])
def test_daemon_refuses_the_options_of_a_listed_host(joiners, arguments):
    result = subprocess.run(joiners.build_command("second", *arguments), capture_output=True)
    assert result.returncode == 2 and b"excludes" in result.stderr


def test_a_daemon_waits_for_a_seed_that_starts_later(
    build_directory, cluster_directory, start_process
):
    joiners = Joiners(build_directory, cluster_directory, start_process)
    early, stopped = (
        start_process(
            joiners.build_command(name, "--bind-address", "127.0.0.1:0"), stderr=subprocess.PIPE
        )
        for name in ("early", "stopped")
    )
    for daemon in (early, stopped):
        assert any("waiting_for_seed" in line and joiners.seed in line for line in daemon.stderr)
    stopped.terminate()
    assert stopped.wait(TIMEOUT) == 0
    joiners.start_daemon("first", bind_address=joiners.seed)
    wait_until(lambda: "early" in joiners.list_hosts("first"))


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="U37, in about a third of the runs")
def test_an_idle_node_with_a_duplicate_id_is_reported(cluster, cluster_directory):
    """U37. An embedded node has no data directory, so it sends no heartbeats."""

    def get_counter(name):
        return json.loads(cluster.run_cli(0, "status", "--json").stdout)["node"][name]

    cluster_file, other_file = (cluster_directory / name for name in ("cluster.toml", "other.toml"))
    for host_id in (1, 2):
        cluster.stop_host(host_id)
    text = cluster_file.read_text()
    address = re.findall(r'address = "(.*)"', text)[2]
    other_file.write_text(text.replace(address, find_free_addresses(1)[0]))
    with coflow.Client.start_embedded(cluster_file, 2):
        wait_until(lambda: get_counter("peer_restarts") == 1)
        time.sleep(2)  # Its handshake ends.
        with coflow.Client.start_embedded(other_file, 2):
            wait_until(lambda: get_counter("duplicate_host_reports") > 0, timeout=15)
