"""Gathers and services through the blocking client."""

import asyncio
import dataclasses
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


def test_each_reply_has_its_queue_time_and_its_handler_time(lead, senders):
    def handle(request):
        time.sleep(0.1)
        if request.shard_index == 1:
            raise ValueError("planted")
        return b"hits"

    senders[0].serve("test", handle)
    start_time = time.monotonic()
    first, second = lead.gather("test", [1, 1], timeout=TIMEOUT)
    latency = time.monotonic() - start_time
    assert [reply.shard_index for reply in (first, second) if reply.error] == [1]
    assert first.timing.handler_time >= 0.1 and second.timing.handler_time >= 0.1
    assert second.timing.queue_time > first.timing.queue_time
    *times, attempt_count, _ = dataclasses.astuple(second.timing)
    assert 0.2 <= sum(times) <= latency
    assert attempt_count == 1


def test_timing_is_unknown_for_a_service_that_nobody_serves(lead):
    (reply,) = lead.gather("absent", [1], timeout=TIMEOUT)
    timing = reply.timing
    assert (timing.network_time, timing.queue_time, timing.handler_time) == (None, None, None)
    assert timing.attempt_count == 1


def test_nested_gather_by_host_has_timings(lead, senders):
    def aggregate(request):
        (reply,) = senders[0].gather("leaf", [2], parent=request)
        return b"%r" % (reply.timing.handler_time >= 0.05)

    senders[1].serve("leaf", lambda request: time.sleep(0.05) or b"hits")
    senders[0].serve("test", aggregate)
    assert collect_payloads(lead.gather("test", [1], timeout=TIMEOUT)) == {0: b"True"}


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


def test_stopped_service_ends_its_threads_and_can_be_served_again(lead, senders):
    thread_count = threading.active_count()
    senders[0].serve("test", lambda request: b"old")
    assert collect_payloads(lead.gather("test", [1], timeout=TIMEOUT)) == {0: b"old"}
    senders[0].stop_serving("test")
    wait_until(lambda: threading.active_count() <= thread_count)
    assert lead.gather("test", [1], timeout=TIMEOUT).wait().miss_reason == MissReason.SHARD_FAILED
    senders[0].serve("test", lambda request: b"new")
    assert collect_payloads(lead.gather("test", [1], timeout=TIMEOUT)) == {0: b"new"}
    other_owner = lead.gather("test", [1], timeout=TIMEOUT, service_owner_uid=os.geteuid() + 1)
    assert other_owner.wait().miss_reason == MissReason.SHARD_FAILED


def test_metadata_and_shard_ids_reach_handlers_and_nested_gathers(lead, senders):
    def describe_request(request):
        return repr((request.shard_id, request.metadata, request.metadata_items[-1])).encode()

    def forward_request(request):
        return next(iter(senders[0].gather("leaf", [2], parent=request))).payload

    senders[0].serve("test", forward_request)
    senders[1].serve("leaf", describe_request)
    gather = lead.gather(
        "test",
        [1, 1],
        timeout=TIMEOUT,
        metadata=[("traceparent", "00-ab"), ("traceparent", b"\xff")],
        shard_ids=[7, 2**64 - 1],
        expected_handler_time=0.001,
        required_reply_count=1,
    )
    assert collect_payloads(gather) == {
        index: repr((shard_id, {"traceparent": "00-ab"}, ("traceparent", "\udcff"))).encode()
        for index, shard_id in enumerate([7, 2**64 - 1])
    }


@pytest.mark.parametrize("error_class", [SystemExit, KeyboardInterrupt, asyncio.CancelledError])
def test_any_exception_of_a_handler_fails_only_its_request(lead, senders, error_class):
    def fail_first_shard(request):
        if request.shard_index == 0:
            raise error_class
        return b"hits"

    senders[0].serve("test", fail_first_shard)
    for _ in range(2):
        replies = sorted(lead.gather("test", [1, 1], timeout=TIMEOUT))
        assert error_class.__name__ in str(replies[0].error)
        assert replies[1].payload == b"hits"


def test_no_more_requests_are_unanswered_than_the_concurrency(lead, senders):
    requests = queue.Queue()
    senders[0].serve("test", requests.put, concurrency=2)
    senders[0].serve("echo", lambda request: request.payload)
    gather = lead.gather("test", [1] * 5, timeout=TIMEOUT)
    for remaining_count in range(5, 0, -1):
        wait_until(lambda: requests.qsize() >= min(remaining_count, 2))
        lead.gather("echo", [1], timeout=TIMEOUT).wait()  # A surplus request would precede it.
        assert requests.qsize() == min(remaining_count, 2)
        requests.get().reply(b"hits")
    assert gather.wait().status == Status.COMPLETE


@pytest.mark.parametrize("method", ["stop_serving", "close"])
def test_stop_delivers_the_reply_of_a_running_handler(lead, senders, method):
    has_started = threading.Event()

    def forward_request(request):
        has_started.set()
        time.sleep(0.1)
        return next(iter(senders[0].gather("leaf", [2], parent=request))).payload

    senders[0].serve("test", forward_request)
    senders[1].serve("leaf", lambda request: b"hits")
    gather = lead.gather("test", [1], timeout=TIMEOUT)
    has_started.wait()
    if method == "close":
        senders[0].close(timeout=TIMEOUT)
    else:
        senders[0].stop_serving("test", timeout=TIMEOUT)
    assert collect_payloads(gather) == {0: b"hits"}


def test_forked_child_holds_nothing_of_an_embedded_node(cluster, cluster_directory, lead):
    cluster.kill_host(1)
    script = """if True:
        import coflow, multiprocessing, sys
        cluster_file, data_directory, socket_path = sys.argv[1:]
        options = {"data_directory": data_directory, "socket_path": socket_path}
        node = coflow.Client.start_embedded(cluster_file, 1, **options)
        with multiprocessing.get_context("fork").Pool(2) as pool:
            node.close()
            with coflow.Client.start_embedded(cluster_file, 1, **options) as node:
                node.serve("test", lambda request: b"hits")
                assert node.gather("test", [1], timeout=60).wait().status == "complete"
            assert pool.map(abs, [-1]) == [1]
    """
    paths = [
        cluster_directory / "cluster.toml",
        cluster.get_data_directory(1),
        cluster.get_socket_path(1),
    ]
    result = subprocess.run(
        [sys.executable, "-c", script, *paths], capture_output=True, timeout=120
    )
    assert result.returncode == 0, result.stderr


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
    senders[0].stop_serving("test", timeout=0)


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
        ({"shard_ids": [1, 2]}, "shard_ids"),
        ({"shard_ids": [-1]}, "got -1"),
        ({"metadata": {"": "value"}}, "empty key"),
        ({"required_reply_count": 2}, "required_reply_count"),
        ({"expected_handler_time": -1}, "expected_handler_time"),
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
