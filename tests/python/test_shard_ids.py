"""Registrations with shard ids and versions, and gathers by id, on real daemons."""

import asyncio
import contextlib
import concurrent.futures
import json
import os
import pathlib
import signal
import subprocess
import sys
import threading

import pytest
from conftest import HOST_COUNT, wait_until

import coflow

TIMEOUT = 50


def describe_request(request):
    return f"{request.shard_id}@{request.version}".encode()


def gather_texts(client, shard_ids, **options):
    gather = client.gather("search", shard_ids=shard_ids, timeout=TIMEOUT, **options)
    replies = sorted(gather, key=lambda reply: reply.shard_index)
    return [str(reply.error or reply.payload.decode()) for reply in replies], gather.wait()


def wait_for_texts(client, shard_ids, expected, **options):
    """A loaded machine can delay a record beyond the time for which `serve` waits."""

    def has_expected_texts():
        try:
            return gather_texts(client, shard_ids, **options)[0] == expected
        except (coflow.NotFoundError, coflow.UnavailableError):
            return False

    wait_until(has_expected_texts)


def test_processes_of_one_host_serve_their_own_shards_and_versions(cluster, lead, senders):
    with coflow.Client(cluster.get_socket_path(1)) as other:
        senders[0].serve("search", describe_request, shard_ids=[40], version="v1")
        other.serve("search", describe_request, shard_ids=[2**64 - 1], version="v1")
        other.serve("search", describe_request, shard_ids=[40], version="v2", weight=0)
        wait_for_texts(lead, [40], ["40@v2"], version="v2")
        texts, update = gather_texts(lead, [2**64 - 1, 40])
        assert (texts, update.version) == ([f"{2**64 - 1}@v1", "40@v1"], "v1")
        other.stop_serving("search", version="v2")
        assert gather_texts(other, [2**64 - 1])[1].status == coflow.Status.COMPLETE
        with pytest.raises(coflow.NotFoundError, match='version "v2".*versions are "v1"'):

            def gather_unless_uncertain():
                with contextlib.suppress(coflow.UnavailableError):
                    return gather_texts(other, [40], version="v2")

            wait_until(gather_unless_uncertain)


def test_a_shard_that_nobody_serves_is_named(lead):
    lead.serve("search", describe_request, shard_ids=[40])
    texts, update = gather_texts(lead, [40, 41])
    assert texts[0] == "40@" and 'no host serves shard 41 of service "search"' in texts[1]
    assert (update.miss_reason, update.absent_shards) == (coflow.MissReason.SHARD_FAILED, [1])


def test_an_update_returns_after_the_requests_for_a_removed_shard(lead):
    started, release = threading.Event(), threading.Event()

    def wait_for_release(request):
        started.set()
        release.wait()
        return describe_request(request)

    lead.serve("search", wait_for_release, shard_ids=[1, 2], version="v1")
    gather = lead.gather("search", shard_ids=[1], timeout=TIMEOUT)
    assert started.wait(TIMEOUT)
    lead.update_service("search", shard_ids=[1], weight=5)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        updated = executor.submit(lead.update_service, "search", shard_ids=[3], version="v2")
        assert not concurrent.futures.wait([updated], timeout=0.5).done
        release.set()
        updated.result()
    assert [reply.payload for reply in gather] == [b"1@v1"]
    assert gather_texts(lead, [3])[0] == ["3@v2"]


def test_registrations_survive_a_restart_of_their_daemon(cluster, lead, senders):
    senders[0].serve("search", describe_request, shard_ids=[1], version="v1")
    senders[0].update_service("search", shard_ids=[2], version="v2")
    for host in (1, 0):
        cluster.kill_host(host)
        cluster.start_host(host)
        wait_for_texts(lead, [2], ["2@v2"])


def test_a_paused_process_is_awaited_after_all_daemons_restart(cluster, start_process):
    """K2022 and K1966. No daemon remembers the registrations, so only their locks show them."""
    script = f"""
import os, signal, coflow
client = coflow.Client({cluster.get_socket_path(1)!r})
client.serve("search", lambda request: b"", shard_ids=[7])
client.serve("plain", lambda request: b"")
if os.fork() == 0:  # The child must not keep the locks.
    os.read(0, 1)
    os._exit(0)
print("serving", flush=True)
signal.pause()
"""
    server = start_process([sys.executable, "-c", script], stdin=subprocess.PIPE)
    assert server.stdout.readline() == "serving\n"
    server.send_signal(signal.SIGSTOP)
    for host_id in range(HOST_COUNT):
        cluster.kill_host(host_id)
    for host_id in range(HOST_COUNT):
        cluster.start_host(host_id)
    with coflow.Client(cluster.get_socket_path(0)) as client:

        def list_error_types():
            gathers = [
                client.gather("search", shard_ids=[7], timeout=TIMEOUT),
                client.gather("plain", shards=[[1]], timeout=TIMEOUT),
            ]
            return [type(reply.error) for gather in gathers for reply in gather]

        # The first gather by id waits for the load, which outlasts a host's first second.
        for _ in range(2):
            assert list_error_types() == [coflow.UnavailableError] * 2
        server.kill()
        wait_until(lambda: list_error_types() == [coflow.NotFoundError] * 2)


def test_a_process_that_has_renewed_its_registration_is_not_awaited(cluster, lead, senders):
    senders[0].serve("search", describe_request, shard_ids=[7])
    cluster.restart_host(1)
    wait_for_texts(lead, [7], ["7@"])
    wait_until(lambda: "no host serves shard 8" in gather_texts(lead, [8])[0][0])


def test_bad_arguments_are_refused(lead):
    lead.serve("plain", describe_request)
    for version in ("v1", "v2"):
        lead.serve("search", describe_request, shard_ids=[1], version=version)
    for call, message in [
        (lambda: lead.serve("search", describe_request, version="v" * 65), "size of version"),
        (lambda: lead.serve("search", describe_request, version="a b"), "printable"),
        (lambda: lead.serve("search", describe_request, shard_ids=[-1]), "shard_ids"),
        (lambda: lead.update_service("plain", weight=1), "neither shard_ids nor a version"),
        (lambda: lead.update_service("search", weight=1), "current_version"),
        (lambda: gather_texts(lead, []), "shard_ids or shards"),
        (lambda: gather_texts(lead, [1], version=coflow.ANY_VERSION), "only for registrations"),
        (lambda: gather_texts(lead, [1], shards=[0], preferred_hosts=[0]), "preferred_hosts"),
    ]:
        with pytest.raises(coflow.InvalidArgumentError, match=message):
            call()
    with pytest.raises(coflow.NotFoundError, match="does not serve"):
        lead.update_service("search", weight=1, current_version="v3")
    with pytest.raises(coflow.ResourceExhaustedError, match="bytes"):
        lead.serve("search", describe_request, shard_ids=range(0, 10**10, 10**6))
    lead.update_service("search", weight=0, current_version="v1")
    assert gather_texts(lead, [1])[0] == ["1@v2"]


def test_a_cluster_without_registrations_reports_every_shard(lead):
    assert "no host serves shard 7" in gather_texts(lead, [7])[0][0]


def test_embedded_node_serves_and_updates_shards(cluster, cluster_directory, lead):
    cluster.stop_host(2)
    with coflow.Client.start_embedded(cluster_directory / "cluster.toml", 2) as embedded:
        embedded.serve("search", describe_request, shard_ids=[1], version="v1")
        embedded.update_service("search", shard_ids=[2], version="v2")
        for client in (embedded, lead):
            wait_for_texts(client, [2], ["2@v2"])


def test_a_nested_gather_of_another_client_reports_its_version(cluster, lead):
    with coflow.Client(cluster.get_socket_path(0)) as other:

        def aggregate(request):
            [reply] = other.gather("index", shard_ids=[request.shard_id], parent=request)
            return reply.payload

        lead.serve("index", describe_request, shard_ids=[1], version="v1")
        lead.serve("search", aggregate, shard_ids=[1], version=None)
        texts, update = gather_texts(lead, [1])
        assert (texts, update.version) == (["1@v1"], "v1")


def test_a_later_phase_accepts_the_alias_of_a_version(cluster, lead):
    """K1965."""

    def aggregate(request):
        [reply] = lead.gather("index", shard_ids=[1], parent=request)
        return reply.payload

    lead.serve("index", describe_request, shard_ids=[1])
    lead.serve("search", aggregate, shard_ids=[1], version="v1")
    assert gather_texts(lead, [1])[0] == ["1@"]
    lead.serve("index", describe_request, shard_ids=[1], version="v1")
    texts, update = gather_texts(lead, [1])
    assert texts == ["1@v1"] and update.version.startswith("v1~")
    assert gather_texts(lead, [1], version=update.version)[0] == ["1@v1"]
    assert gather_texts(lead, [1], version="v1")[0] == ["1@"]
    with coflow.Client(cluster.get_socket_path(0)) as other:
        assert gather_texts(other, [1], version=update.version)[0] == ["1@v1"]


def test_asyncio_client_serves_and_updates_shards(cluster):
    async def run():
        async with await coflow.AsyncClient.connect(cluster.get_socket_path(0)) as client:
            await client.serve("search", describe_request, shard_ids=[1], version="v1")
            await client.update_service("search", shard_ids=[2], version="v2")
            gather = client.gather("search", shard_ids=[2], timeout=TIMEOUT)
            assert [reply.payload async for reply in gather] == [b"2@v2"]
            assert (await gather).version == "v2"
            await client.stop_serving("search", version="v2")
            assert (await client.gather("search", shard_ids=[2], timeout=TIMEOUT)).absent_shards

    asyncio.run(run())


def test_stop_ends_a_service_whose_serve_is_still_waiting(cluster):
    async def run():
        path = cluster.get_socket_path(0)
        async with await coflow.AsyncClient.connect(path) as async_client:
            with coflow.Client(path) as client:
                cluster.get_process(0).send_signal(signal.SIGSTOP)
                serves = asyncio.gather(
                    async_client.serve("search", describe_request, shard_ids=[1]),
                    asyncio.to_thread(client.serve, "search", describe_request, shard_ids=[2]),
                    return_exceptions=True,
                )
                while "coflow-search" not in [thread.name for thread in threading.enumerate()]:
                    await asyncio.sleep(0.01)
                await async_client.stop_serving("search", 0)
                client.stop_serving("search", 0)
                cluster.get_process(0).send_signal(signal.SIGCONT)
                assert [type(result) for result in await serves] == [coflow.UnavailableError] * 2
                assert client.gather("search", shard_ids=[1, 2], timeout=5).wait().reply_count == 0

    asyncio.run(run())


def test_serve_command_reads_signals_while_an_update_waits(cluster, start_process):
    command = [cluster.cli_path, "serve", "search", "--socket", cluster.get_socket_path(0)]
    command += ["--shard-ids", "1", "--updates", "-", "--drain-timeout", "0s"]
    server = start_process(command, stdin=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert server.stdout.readline().startswith("serving")
    cluster.get_process(0).send_signal(signal.SIGSTOP)
    server.stdin.write("weight=many\nweight=5\n")
    server.stdin.flush()
    assert "weight=many" in server.stdout.readline()  # So it has read the second line too.
    server.terminate()
    assert server.wait(TIMEOUT) == 0


def test_commands_serve_update_and_gather_shards(cluster, cluster_directory, start_process):
    updates = cluster_directory / "updates"
    os.mkfifo(updates)
    command = [cluster.cli_path, "serve", "search", "--socket", cluster.get_socket_path(0)]
    command += ["--shard-ids", "4-5,9", "--version", "v1", "--updates", updates, "--"]
    command += ["sh", "-c", "printf $COFLOW_REQUEST_SHARD_ID@$COFLOW_REQUEST_VERSION"]
    server = start_process(command, stderr=subprocess.STDOUT)
    assert server.stdout.readline().startswith("serving")

    def gather(*arguments):
        return cluster.run_cli(0, "gather", "search", "--timeout", "50s", *arguments)

    result = gather("--shard-ids", "9-10", "--prefer", "host0", "--id", "77")
    assert (result.returncode, result.stdout) == (3, 'shard 9 (host0): "9@v1"\n')
    assert "no host serves shard 10" in result.stderr and "absent: 10" in result.stderr
    assert "shard 10 " in cluster.run_cli(0, "explain", "77").stdout.lower()
    updates.write_text("weight=many\n")
    assert "weight=many" in server.stdout.readline()
    updates.write_text("shard_ids=10 version=v2 weight=5\n")
    assert server.stdout.readline().startswith("updated")
    lines = gather("--shard-ids", "10", "--json").stdout.splitlines()
    assert (json.loads(lines[0])["shard_id"], json.loads(lines[1])["version"]) == (10, "v2")
    assert 'no host serves version "v1"' in gather("--shard-ids", "10", "--version", "v1").stderr
    for ids in ("5-4", "1,,2", "0-16384", "0-18446744073709551615"):
        assert gather("--shard-ids", ids).returncode == 2
    server.terminate()
    assert server.wait() == 0


def test_search_equals_a_single_index_while_shards_and_versions_change(build_directory):
    script = pathlib.Path(__file__).parents[2] / "lab/benchmarks/search/run_search.py"
    command = [sys.executable, "-B", script, "--bin", build_directory / "bin", "--hosts", "9"]
    command += ["--shards", "6", "--partitions", "2", "--roots", "3", "--timeout", str(TIMEOUT)]
    command += ["--queries", "30", "--steps", "move_shards", "replace_replicas"]
    command += ["replace_aggregators", "start_canary", "roll_forward", "roll_back"]
    result = subprocess.run(command, stdout=subprocess.PIPE)
    rows = {row["step"]: row["after"] for row in map(json.loads, result.stdout.splitlines())}
    assert result.returncode == 0, result.stdout
    assert rows["roll_forward"]["v2"] > 0 and "v2" not in rows["roll_back"]
