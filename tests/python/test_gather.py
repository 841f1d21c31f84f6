"""Gathers and services through the blocking client."""

import os
import queue
import random
import subprocess
import sys
import threading
import time

import pytest
from conftest import wait_until

import coflow
from coflow import MissReason, Status

TIMEOUT = 60


def serve_everywhere(clients, handler, **options):
    for client in clients:
        client.serve("test", handler, **options)


def collect_payloads(gather):
    return {reply.shard_index: reply.payload for reply in gather}


def test_every_shard_gets_the_request_and_its_metadata(lead, senders):
    requests = []

    def handle(request):
        requests.append(request)
        return request.payload + b"%d" % request.shard_index

    serve_everywhere([lead, *senders], handle)
    gather = lead.gather("test", [2, [1], (0,)], b"query", timeout=TIMEOUT, coflow_id=77)
    assert sorted(gather) == [
        (0, 2, b"query0", None),
        (1, 1, b"query1", None),
        (2, 0, b"query2", None),
    ]
    outcome = gather.wait()
    assert gather.is_done()
    assert (outcome.status, outcome.reply_count, outcome.absent_shards) == (Status.COMPLETE, 3, [])
    assert len(requests) == 3
    for request in requests:
        assert (request.coflow_id, request.caller_host, request.caller_uid) == (77, 0, os.geteuid())
        assert request.deadline == pytest.approx(outcome.deadline, abs=TIMEOUT / 4)


@pytest.mark.parametrize("convert", [bytes, bytearray, memoryview])
def test_requests_and_replies_of_every_size_are_intact(lead, senders, convert):
    serve_everywhere(senders, lambda request: convert(request.payload * 8))
    payloads = [random.Random(size).randbytes(size) for size in (0, 1, 1500, 70_000, 1 << 20)]
    gather = lead.gather(
        "test",
        [1, 2, 1, 2, 1],
        shard_requests=map(convert, payloads),
        timeout=TIMEOUT,
        zero_copy=convert is memoryview,
    )
    assert collect_payloads(gather) == {index: data * 8 for index, data in enumerate(payloads)}
    assert {type(reply.payload) for reply in gather} == {
        memoryview if convert is memoryview else bytes
    }


def test_replies_are_streamed_and_can_be_sent_later(lead, senders):
    requests = queue.Queue()
    serve_everywhere(senders, requests.put)
    gather = lead.gather("test", [1, 2], timeout=TIMEOUT)
    replies = iter(gather)
    for payload in (bytearray(b"first"), bytearray(b"second")):
        with pytest.raises(TimeoutError):
            gather.wait(0.01)
        expected = bytes(payload)
        requests.get(timeout=TIMEOUT).reply(payload)
        payload.clear()
        assert next(replies).payload == expected
    assert list(replies) == []
    assert list(gather.watch())[-1] == gather.wait()


def raise_not_found(request):
    raise coflow.NotFoundError("no such index")


@pytest.mark.parametrize(
    "handler, error_class, text",
    [
        (raise_not_found, coflow.NotFoundError, "no such index"),
        (lambda request: 1 // 0, coflow.CoflowError, "ZeroDivisionError"),
        (lambda request: "text", coflow.CoflowError, "TypeError"),
        (lambda request: None, coflow.CoflowError, "without an answer"),
        (lambda request: bytes(9 << 20), coflow.InvalidArgumentError, str(9 << 20)),
    ],
)
def test_error_of_a_handler_is_the_result_of_its_shard(lead, senders, handler, error_class, text):
    senders[0].serve("test", lambda request: b"hits")
    senders[1].serve("test", handler)
    gather = lead.gather("test", [1, 2], timeout=TIMEOUT)
    succeeded, failed = sorted(gather)
    assert succeeded.payload == b"hits"
    assert type(failed.error) is error_class and text in str(failed.error)
    assert (gather.wait().miss_reason, gather.wait().absent_shards) == (
        MissReason.SHARD_FAILED,
        [1],
    )


def test_another_replica_answers_for_a_failed_or_dead_one(cluster, lead, senders):
    senders[0].serve("test", raise_not_found)
    senders[1].serve("test", lambda request: b"hits")
    assert list(lead.gather("test", [[1, 2]], timeout=TIMEOUT)) == [(0, 2, b"hits", None)]
    cluster.kill_host(1)
    assert list(lead.gather("test", [[1, 2]], timeout=TIMEOUT)) == [(0, 2, b"hits", None)]


def test_min_reply_count_ends_the_gather_and_cancels_the_other_handler(lead, senders):
    has_started, results = threading.Event(), queue.Queue()

    def wait_for_cancellation(request):
        has_started.set()
        results.put(request.wait_for_cancellation(TIMEOUT / 2) and request.is_cancelled())

    senders[0].serve("test", wait_for_cancellation)
    senders[1].serve("test", lambda request: bytes(has_started.wait(TIMEOUT)))
    outcome = lead.gather("test", [1, 2], timeout=TIMEOUT, min_reply_count=1).wait()
    assert (outcome.miss_reason, outcome.absent_shards) == (MissReason.ENOUGH_REPLIES, [0])
    assert results.get(timeout=TIMEOUT)


def test_miss_is_announced_and_keeps_the_replies_that_arrived(lead, senders):
    unanswered = []
    senders[0].serve("test", unanswered.append)
    senders[1].serve("test", lambda request: b"hits")
    gather = lead.gather("test", [1, 2], timeout=3)
    *notices, outcome = (each for each in gather.watch() if isinstance(each, coflow.GatherUpdate))
    assert any(notice.at_risk or notice.status == Status.DEMOTED for notice in notices)
    assert (outcome.miss_reason, outcome.absent_shards) == (MissReason.DEADLINE, [0])
    assert collect_payloads(gather) == {1: b"hits"}


def test_nested_gather_inherits_the_deadline_and_the_cancellation(lead, senders):
    aggregator, shard = senders
    requests, outcomes = queue.Queue(), queue.Queue()
    shard.serve("inner", requests.put)
    aggregator.serve(
        "outer",
        lambda request: outcomes.put(aggregator.gather("inner", [2], parent=request).wait()),
    )
    with lead.gather("outer", [1], timeout=TIMEOUT) as gather:
        request = requests.get(timeout=TIMEOUT)
    inner_outcome = outcomes.get(timeout=TIMEOUT)
    assert gather.wait().miss_reason == inner_outcome.miss_reason == MissReason.CANCELLED
    assert time.monotonic() < inner_outcome.deadline < gather.wait().deadline
    assert request.wait_for_cancellation(TIMEOUT / 2)


def test_handlers_run_concurrently_on_thread_count_threads(lead, senders):
    barrier = threading.Barrier(3, timeout=TIMEOUT)
    senders[0].serve("test", lambda request: bytes([barrier.wait()]), thread_count=3)
    payloads = collect_payloads(lead.gather("test", [1, 1, 1], timeout=TIMEOUT))
    assert sorted(payloads.values()) == [b"\0", b"\1", b"\2"]


def test_service_is_exclusive_until_it_is_stopped(lead, senders):
    thread_count = threading.active_count()
    senders[0].serve("test", lambda request: b"old")
    with pytest.raises(coflow.ConflictError):
        senders[0].serve("test", lambda request: b"new")
    assert collect_payloads(lead.gather("test", [1], timeout=TIMEOUT)) == {0: b"old"}
    senders[0].stop_serving("test")
    wait_until(lambda: threading.active_count() <= thread_count)
    assert lead.gather("test", [1], timeout=TIMEOUT).wait().miss_reason == MissReason.SHARD_FAILED
    senders[0].serve("test", lambda request: b"new")
    assert collect_payloads(lead.gather("test", [1], timeout=TIMEOUT)) == {0: b"new"}
    other_owner = lead.gather("test", [1], timeout=TIMEOUT, service_owner_uid=os.geteuid() + 1)
    assert other_owner.wait().miss_reason == MissReason.SHARD_FAILED


def test_service_survives_a_daemon_restart_and_a_gather_reports_one(cluster, lead, senders):
    requests = queue.Queue()
    senders[0].serve("echo", lambda request: request.payload)
    senders[0].serve("test", requests.put)
    cluster.kill_host(1)
    cluster.start_host(1)
    wait_until(lambda: lead.gather("echo", [1], timeout=TIMEOUT).wait().status == Status.COMPLETE)
    gather = lead.gather("test", [1], timeout=TIMEOUT)
    wait_until(requests.qsize)
    cluster.kill_host(0)
    assert gather.wait().miss_reason == MissReason.NODE_LOST


def test_embedded_node_serves_and_gathers(cluster, cluster_directory, lead):
    cluster.kill_host(1)
    lead.serve("test", lambda request: b"daemon")
    with coflow.Client.start_embedded(cluster_directory / "cluster.toml", "host1") as embedded:
        embedded.serve("test", lambda request: b"embedded")
        assert embedded.host_id == embedded.list_hosts()["host1"] == 1
        for client in (embedded, lead):
            gather = client.gather("test", [0, 1], timeout=TIMEOUT)
            assert collect_payloads(gather) == {0: b"daemon", 1: b"embedded"}
    with pytest.raises(coflow.CoflowError, match="host9"):
        coflow.Client.start_embedded(cluster_directory / "cluster.toml", "host9")


@pytest.mark.parametrize(
    "options, text",
    [
        ({"timeout": None}, "timeout or a parent"),
        ({"timeout": 61}, "timeout"),
        ({"service": ""}, "service"),
        ({"shards": [-1]}, "got -1"),
        ({"shards": ["host1"]}, "got 'host1'"),
        ({"shards": [[]]}, "replica"),
        ({"shards": [range(9)]}, "at most 8"),
        ({"shards": iter(int, 1)}, "at most 16384"),
        ({"request": bytes(2 << 20)}, str(2 << 20)),
        ({"request": b"x", "shard_requests": [b"y"]}, "shard_requests"),
        ({"weight": 0}, "weight"),
    ],
)
def test_invalid_arguments_are_named(lead, options, text):
    with pytest.raises(coflow.InvalidArgumentError, match=text):
        list(lead.gather(**{"service": "test", "shards": [1], "timeout": 1} | options))


def test_interpreter_exits_while_a_handler_runs(cluster):
    script = """if True:
        import coflow, sys, threading, time
        has_started = threading.Event()
        client = coflow.Client(sys.argv[1])
        client.serve("test", lambda request: (has_started.set(), time.sleep(600)), thread_count=2)
        client.gather("test", [0], timeout=60)
        has_started.wait()
    """
    command = [sys.executable, "-c", script, cluster.get_socket_path(0)]
    result = subprocess.run(command, capture_output=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, b"")
