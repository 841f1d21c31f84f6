"""examples/search: a root, two aggregators and three shards, as separate processes."""

import os
import signal
import subprocess

import pytest
from conftest import wait_until

# The corpus of each host's shard.
CORPORA = [
    ["red fox", "blue sky"],
    ["red red wine"],
    ["fox fox fox red", "nothing here"],
]


@pytest.fixture
def start_server(cluster, build_directory, start_process):
    def start(host_id, role, *arguments):
        process = start_process(
            [build_directory / f"examples/search_{role}", *arguments],
            env=os.environ | {"COFLOW_SOCKET": cluster.get_socket_path(host_id)},
        )
        assert process.stdout.readline() == f"serving search-{role} on host {host_id}\n"
        return process

    return start


@pytest.fixture
def shards(start_server, tmp_path):
    for host_id, documents in enumerate(CORPORA):
        (tmp_path / str(host_id)).write_text("\n".join(documents))
    return [
        start_server(index, "shard", str(index), tmp_path / str(index))
        for index in range(len(CORPORA))
    ]


@pytest.fixture
def aggregators(start_server):
    return [start_server(1, "aggregator", "1", "0"), start_server(2, "aggregator", "2", "1", "2")]


@pytest.fixture
def run_query(cluster, build_directory, shards, aggregators):
    def run(timeout_ms, query):
        return subprocess.check_output(
            [build_directory / "examples/search_root", str(timeout_ms), query, "1", "2"],
            env=os.environ | {"COFLOW_SOCKET": cluster.get_socket_path(0)},
            text=True,
        ).splitlines()

    return run


def test_merges_the_hits_of_every_shard(run_query):
    assert run_query(60_000, "red fox") == [
        "3 shards searched",
        "4\tfox fox fox red",
        "2\tred fox",
        "2\tred red wine",
    ]
    assert run_query(60_000, "absent") == ["3 shards searched"]


def test_uses_partial_results_when_a_shard_is_paused(run_query, shards):
    shards[2].send_signal(signal.SIGSTOP)
    assert run_query(4000, "red fox") == ["2 shards searched", "2\tred fox", "2\tred red wine"]


def test_names_an_aggregator_that_is_paused(run_query, aggregators):
    aggregators[1].send_signal(signal.SIGSTOP)
    assert run_query(4000, "red fox") == [
        "no reply from aggregator 2",
        "1 shards searched",
        "2\tred fox",
    ]


def test_a_query_searches_one_version(run_query, start_server, shards, tmp_path):
    (tmp_path / "new").write_text("red car")
    for shard_id in range(3):
        start_server(0, "shard", str(shard_id), tmp_path / "new", "v2")
    shards[0].terminate()
    shards[0].wait()

    def uses_new_version():
        lines = run_query(60_000, "red")
        assert not any("car" in line for line in lines) or lines[0] == "version v2"
        return lines == ["version v2", "3 shards searched", *["1\tred car"] * 3]

    wait_until(uses_new_version)
