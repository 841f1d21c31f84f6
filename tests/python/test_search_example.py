"""examples/search, with real gRPC servers."""

import os
import signal
import subprocess

import pytest

CORPORA = [
    ["red fox", "blue sky", "red red wine"],
    ["fox fox fox red", "nothing here"],
]


@pytest.fixture
def shards(cluster, build_directory, start_process, tmp_path):
    started = []
    for index, documents in enumerate(CORPORA):
        corpus_path = tmp_path / f"corpus{index}"
        corpus_path.write_text("\n".join(documents))
        process = start_process(
            [build_directory / "examples/search_shard", "127.0.0.1:0", corpus_path],
            env=os.environ | {"COFLOW_SOCKET": cluster.get_socket_path(index + 1)},
        )
        started.append((process, f"127.0.0.1:{int(process.stdout.readline())}"))
    return started


@pytest.fixture
def run_query(cluster, build_directory, shards):
    def run(timeout_ms, query):
        program = build_directory / "examples/search_aggregator"
        return subprocess.check_output(
            [program, str(timeout_ms), query, *(address for _, address in shards)],
            env=os.environ | {"COFLOW_SOCKET": cluster.get_socket_path(0), "no_proxy": "127.0.0.1"},
            text=True,
        ).splitlines()

    return run


def test_merges_the_hits_of_every_shard(run_query):
    assert run_query(120_000, "red fox") == [
        "status: complete",
        "4\tfox fox fox red",
        "2\tred fox",
        "2\tred red wine",
    ]
    assert run_query(120_000, "absent") == ["status: complete"]


def test_uses_partial_results_when_a_shard_is_paused(run_query, shards):
    paused_process, paused_address = shards[1]
    paused_process.send_signal(signal.SIGSTOP)
    assert run_query(4000, "red fox") == [
        "status: missed",
        f"missing shard: {paused_address}",
        "2\tred fox",
        "2\tred red wine",
    ]
