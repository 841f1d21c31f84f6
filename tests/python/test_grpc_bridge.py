"""coflow-grpc between stock Python gRPC clients and servers, on real daemons."""

import concurrent.futures
import functools
import importlib
import os
import pathlib
import queue
import select
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

import grpc
import pytest
from conftest import wait_until

import coflow

PROTO_DIRECTORY = pathlib.Path(__file__).parents[2] / "src/grpc_bridge"
TIMEOUT = 50
METHOD = "/test.Index/Search"
Code = grpc.StatusCode
FAILOVER_CODES = [
    Code.UNAVAILABLE,
    Code.RESOURCE_EXHAUSTED,
    Code.NOT_FOUND,
    Code.INTERNAL,
    Code.DATA_LOSS,
    Code.UNKNOWN,
]


@pytest.fixture(scope="module")
def messages(tmp_path_factory: pytest.TempPathFactory) -> Any:
    """Generates the messages and the stub, as docs/grpc.md does."""
    directory = tmp_path_factory.mktemp("generated")
    plugin = f"--plugin=protoc-gen-grpc={shutil.which('grpc_python_plugin')}"
    outputs = [f"--python_out={directory}", f"--grpc_out={directory}"]
    command = ["protoc", f"-I{PROTO_DIRECTORY}", plugin, *outputs, "coflow_gather.proto"]
    subprocess.run(command, check=True)
    sys.path.append(str(directory))
    return importlib.import_module("coflow_gather_pb2")


class Backend(grpc.GenericRpcHandler):
    """A gRPC server that calls `handler` for METHOD, and echoes any request to /test.Index/Echo."""

    def __init__(self, target: str) -> None:
        self.target = target
        self.handler: Callable[[bytes, Any], bytes] = lambda request, context: request
        self.start()

    def start(self) -> None:
        self._server = grpc.server(concurrent.futures.ThreadPoolExecutor(16), handlers=[self])
        self._server.add_insecure_port(self.target)
        self._server.start()

    def stop(self) -> None:
        self._server.stop(None).wait()

    def start_graceful_stop(self) -> None:
        self._stopping_server = self._server
        self._stopping_server.stop(TIMEOUT)

    def service(self, details: Any) -> Any:
        handlers = {METHOD: self.handler, "/test.Index/Echo": lambda request, context: request}
        handler = handlers.get(details.method)
        return handler and grpc.unary_unary_rpc_method_handler(handler)


class BlockingHandler:
    """Each call waits for `release`, or for its end. `ended_calls` receives the latter."""

    def __init__(self) -> None:
        self.started_calls: queue.Queue = queue.Queue()
        self.ended_calls: queue.Queue = queue.Queue()

    def __call__(self, request: bytes, context: Any) -> bytes:
        release = threading.Event()

        def record_end() -> None:
            self.ended_calls.put(request)
            release.set()

        if not context.add_callback(record_end):  # The call has already ended.
            record_end()
        self.started_calls.put(release)
        release.wait()
        return request


class Deployment:
    """Host 0 is the aggregator, and hosts 1 and 2 have a backend each."""

    def __init__(self, request: pytest.FixtureRequest) -> None:
        self.cluster = request.getfixturevalue("cluster")
        self.messages = request.getfixturevalue("messages")
        self.directory = request.getfixturevalue("cluster_directory")
        self.program = request.getfixturevalue("build_directory") / "bin/coflow-grpc"
        self._start_process = request.getfixturevalue("start_process")
        self.bridges: dict[int, subprocess.Popen] = {}
        self.backends = {host: Backend(f"unix:{self.directory}/backend{host}") for host in (1, 2)}
        self.listen_path = self.directory / "gather.sock"
        self.start_bridge(0, f"--listen={self.listen_path}")
        wait_until(self.listen_path.exists)
        self.channel = grpc.insecure_channel(
            f"unix:{self.listen_path}", [("grpc.max_receive_message_length", 9 << 20)]
        )
        grpc.channel_ready_future(self.channel).result(TIMEOUT)
        self.stub = importlib.import_module("coflow_gather_pb2_grpc").AggregatorStub(self.channel)
        for host in self.backends:
            self.start_shard(host)

    def start_bridge(self, host: int, *flags: str) -> None:
        if host in self.bridges:
            self.bridges[host].terminate()
            assert self.bridges[host].wait(TIMEOUT) == 0
        with open(self.directory / f"bridge{host}.log", "w") as log:
            command = [self.program, f"--socket={self.cluster.get_socket_path(host)}", *flags]
            self.bridges[host] = self._start_process(command, stderr=log)

    def start_shard(self, host: int, *flags: str) -> None:
        backend = f"--backend={self.backends[host].target}"
        self.start_bridge(host, "--service=search", backend, "--concurrency=2", *flags)
        self.wait_for_shard(host)

    def wait_for_shard(self, host: int) -> None:
        wait_until(lambda: self.gather([[host]], method="/test.Index/Echo")[1].reply_count == 1)

    def wait_for_log(self, host: int, text: str) -> None:
        wait_until(lambda: text in (self.directory / f"bridge{host}.log").read_text())

    def start_gather(
        self, shards: list, metadata: Any = None, timeout: Any = None, **fields: Any
    ) -> Any:
        shards = [shard if isinstance(shard, dict) else {"replicas": shard} for shard in shards]
        defaults = {"service": "search", "method": METHOD, "timeout_us": TIMEOUT * 10**6}
        request = self.messages.GatherRequest(shards=shards, **(defaults | fields))
        return self.stub.Gather(request, metadata=metadata, timeout=timeout)

    def gather(self, shards: list, **options: Any) -> tuple[list, Any]:
        return read_stream(self.start_gather(shards, **options))


def read_stream(stream: Any) -> tuple[list, Any]:
    """Returns the results in the order of the shards, and the last update."""
    responses = list(stream)
    results = [result for response in responses for result in response.results]
    return sorted(results, key=lambda result: result.shard_index), responses[-1].update


def make_failing_handler(code: Code, message: str, details: bytes, calls: list) -> Callable:
    def fail(request: bytes, context: Any) -> None:
        calls.append(request)
        context.set_trailing_metadata([("grpc-status-details-bin", details)])
        context.abort(code, message)

    return fail


@pytest.fixture
def deployment(request: pytest.FixtureRequest) -> Any:
    deployment = Deployment(request)
    yield deployment
    deployment.channel.close()
    for backend in deployment.backends.values():
        backend.stop()
    for bridge in deployment.bridges.values():
        bridge.terminate()
        assert bridge.wait(TIMEOUT) == 0


def test_gather_by_id_finds_the_servers_of_one_version(deployment: Deployment) -> None:
    def describe_call(request: bytes, context: Any) -> bytes:
        metadata = dict(context.invocation_metadata())
        return f"{metadata['coflow-shard-id']}@{metadata['coflow-version']}".encode()

    def wait_for_replies(expected: list[bytes], version: str, **options: Any) -> None:
        def has_expected_replies() -> bool:
            results, update = deployment.gather([{"id": 4}, {"id": 5}], **options)
            return ([result.reply for result in results], update.version) == (expected, version)

        wait_until(has_expected_replies)

    updates = deployment.directory / "updates"
    os.mkfifo(updates)
    for host, flags in ((1, ["--shard-ids=4-5"]), (2, ["--shard-ids=4", f"--updates={updates}"])):
        deployment.backends[host].handler = describe_call
        flags += ["--service=search", f"--backend={deployment.backends[host].target}"]
        deployment.start_bridge(host, *flags, "--concurrency=2", f"--service-version=v{host}")
    wait_for_replies([b"4@v1", b"5@v1"], "v1", preferred_hosts=[2])
    updates.write_text("shard_ids=4,5 version=v3 weight=4000000000\n")
    wait_for_replies([b"4@v3", b"5@v3"], "v3")
    assert deployment.gather([{"id": 5}], version="v1")[0][0].reply == b"5@v1"
    with pytest.raises(grpc.RpcError, match="no host serves version .*v9"):
        deployment.gather([{"id": 5}], version="v9")


def test_update_that_is_refused_after_an_outage_changes_nothing(deployment: Deployment) -> None:
    updates = deployment.directory / "updates"
    os.mkfifo(updates)
    flags = ["--service=search", f"--backend={deployment.backends[1].target}", "--concurrency=1"]
    deployment.backends[1].stop()
    deployment.start_bridge(1, *flags, "--shard-ids=4", f"--updates={updates}")
    updates.write_text("shard_ids=5\nshard_ids=0-9999 version=v3\nversion=v2\n")
    log = deployment.directory / "bridge1.log"
    wait_until(lambda: log.read_text().count("event=updated") == 3)
    deployment.backends[1].start()
    wait_until(lambda: "event=serving" in log.read_text() or deployment.bridges[1].poll())
    assert "update_failed" in log.read_text()
    assert deployment.gather([{"id": 5}], request=b"query", version="v2")[0][0].reply == b"query"


def start_updatable_shard(deployment: Deployment, *flags: str) -> pathlib.Path:
    """Serves shard 4 on host 1, and returns the pipe for its updates."""
    updates = deployment.directory / "updates"
    os.mkfifo(updates)
    flags += ("--service=search", f"--backend={deployment.backends[1].target}", "--concurrency=1")
    deployment.start_bridge(1, *flags, "--shard-ids=4", f"--updates={updates}")
    deployment.wait_for_log(1, "event=serving")
    return updates


def test_queued_call_never_reaches_the_server_of_another_version(deployment: Deployment) -> None:
    updates = start_updatable_shard(deployment, "--service-version=v1")
    for _ in range(300):  # The node then delivers calls ahead of a free worker.
        deployment.gather([{"id": 4}], version="v1")
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([{"id": 4}] * 3, request=b"v1", version="v1")
    release = handler.started_calls.get(timeout=TIMEOUT)
    deployment.backends[1].start_graceful_stop()
    deployment.wait_for_log(1, "backend_unreachable")
    updates.write_text("version=v2\n")
    deployment.wait_for_log(1, "event=updated")
    deployment.backends[1].handler = lambda request, context: b"v2"
    deployment.backends[1].start()
    wait_until(lambda: (deployment.directory / "bridge1.log").read_text().count("=serving") == 2)
    release.set()
    assert [result.reply for result in read_stream(stream)[0] if result.reply] == [b"v1"]
    assert deployment.gather([{"id": 4}], version="v2")[0][0].reply == b"v2"


def wait_for_event_count(deployment: Deployment, event: str, count: int) -> None:
    log = deployment.directory / "bridge1.log"
    wait_until(lambda: log.read_text().count(f"event={event}") == count)


def test_pending_registration_ends_with_its_server(deployment: Deployment) -> None:
    updates = start_updatable_shard(deployment, "--service-version=v1")
    backend = deployment.backends[1]
    deployment.cluster.kill_host(1)
    backend.stop()
    wait_for_event_count(deployment, "backend_unreachable", 1)
    backend.start()
    time.sleep(3)  # The bridge starts a registration of v1, which waits for the daemon.
    backend.stop()
    wait_for_event_count(deployment, "backend_unreachable", 2)
    updates.write_text("version=v2\n")
    wait_for_event_count(deployment, "updated", 1)
    backend.start()
    deployment.cluster.start_host(1)
    wait_for_event_count(deployment, "serving", 2)
    [result], update = deployment.gather([{"id": 4}], request=b"query")
    assert (update.version, result.reply) == ("v2", b"query")


def test_pending_update_does_not_delay_the_next_registration(deployment: Deployment) -> None:
    updates = start_updatable_shard(deployment)
    backend = deployment.backends[1]
    handler = backend.handler = BlockingHandler()
    stream = deployment.start_gather([{"id": 4}], request=b"old")
    release = handler.started_calls.get(timeout=TIMEOUT)
    backend.handler = lambda request, context: request
    updates.write_text("shard_ids=5\n")  # Its result waits for the call of shard 4.
    time.sleep(1)  # The bridge reads the update.
    backend.start_graceful_stop()
    wait_for_event_count(deployment, "backend_unreachable", 1)
    backend.start()
    wait_for_event_count(deployment, "serving", 2)
    assert deployment.gather([{"id": 5}], request=b"new")[0][0].reply == b"new"
    assert "event=updated" not in (deployment.directory / "bridge1.log").read_text()
    release.set()
    assert read_stream(stream)[0][0].reply == b"old"
    wait_for_event_count(deployment, "updated", 1)


def test_update_of_a_bridge_without_shards_waits_for_the_registration(
    deployment: Deployment,
) -> None:
    updates = start_updatable_shard(deployment)
    updates.write_text("shard_ids=\n")
    deployment.wait_for_log(1, "event=updated")
    deployment.backends[1].stop()
    deployment.wait_for_log(1, "backend_unreachable")
    deployment.backends[1].start()
    time.sleep(3)  # The bridge connects to the server.
    updates.write_text("shard_ids=5\n")
    log = deployment.directory / "bridge1.log"
    wait_until(lambda: log.read_text().count("event=updated") == 2)
    assert log.read_text().rpartition("event=updated")[0].count("event=serving") == 2
    assert deployment.gather([{"id": 5}], request=b"query")[0][0].reply == b"query"


def test_update_that_waits_for_the_daemon_does_not_delay_sigterm(deployment: Deployment) -> None:
    updates = start_updatable_shard(deployment)
    deployment.cluster.kill_host(1)
    updates.write_text("weight=0\n")
    time.sleep(1)  # The bridge reads the update.
    deployment.bridges[1].terminate()
    assert deployment.bridges[1].wait(TIMEOUT) == 0
    # It would log this after the client's reconnect_timeout.
    assert "update_failed" not in (deployment.directory / "bridge1.log").read_text()


@pytest.mark.parametrize(
    ("bridge_count", "omitted_keys"),
    [
        (1, []),
        (2, []),
        (1, ["coflow-call-id"]),
        pytest.param(
            1,
            ["coflow-call-id", "coflow-version"],
            marks=pytest.mark.xfail(strict=True, reason="U11: nothing links the gather to a call"),
        ),
    ],
)
def test_gathers_of_a_middle_tier_use_the_version_of_its_call(
    deployment: Deployment, lead: coflow.Client, bridge_count: int, omitted_keys: list[str]
) -> None:
    nested_versions = []

    def describe_request(request: Any) -> bytes:
        return f"{request.version}:{request.shard_id}:{list(request.metadata)};".encode()

    def aggregate(payload: bytes, context: Any) -> bytes:
        metadata = [
            pair
            for pair in context.invocation_metadata()
            if pair.key not in ["secret", *omitted_keys]
        ]
        replies = b""
        for service, shard in (("index", {"id": 7}), ("unversioned", {"replicas": [0]})):
            request = deployment.messages.GatherRequest(
                service=service, shards=[shard], timeout_us=TIMEOUT * 10**6
            )
            [result], update = read_stream(stub.Gather(request, metadata=metadata))
            replies += result.reply
            nested_versions.append(update.version)
        return replies

    lead.serve("unversioned", describe_request)
    for version, weight in (("v1", 0), ("v2", 100)):
        lead.serve("index", describe_request, shard_ids=[7], version=version, weight=weight)
    deployment.backends[1].handler = aggregate
    listen_path = deployment.directory / "middle.sock"
    flags = ["--service=middle", f"--backend={deployment.backends[1].target}", "--concurrency=2"]
    flags += ["--shard-ids=4", "--service-version=v1"]
    if bridge_count == 1:
        flags.append(f"--listen={listen_path}")
    else:
        deployment.start_bridge(2, f"--listen={listen_path}")
    deployment.start_bridge(1, *flags)
    deployment.wait_for_log(1, "event=serving")
    with grpc.insecure_channel(f"unix:{listen_path}") as channel:
        grpc.channel_ready_future(channel).result(TIMEOUT)
        stub = importlib.import_module("coflow_gather_pb2_grpc").AggregatorStub(channel)
        [result], update = deployment.gather(
            [{"id": 4}], service="middle", metadata=[("secret", "1"), ("trace", "2")]
        )
    # The gathers inherit neither the call's shard id nor the metadata that the server has omitted.
    assert (update.version, result.reply) == ("v1", b"v1:7:['trace'];:0:['trace'];")
    assert nested_versions[-2:] == ["v1", ""]


def test_server_receives_payload_metadata_shard_id_and_deadline(deployment: Deployment) -> None:
    calls = {}

    def record(request: bytes, context: Any) -> bytes:
        calls[request] = dict(context.invocation_metadata()), context.time_remaining()
        return request.upper()

    deployment.backends[1].handler = deployment.backends[2].handler = record
    shards = [{"replicas": [1], "request": b"a", "id": 77}, {"replicas": [2], "request": b"b"}]
    forwarded = {"traceparent": "00-0af7-b7ad-01", "token-bin": b"\x00\xff"}
    metadata = [*forwarded.items(), ("coflow-caller-uid", "12345")]
    results, update = deployment.gather(shards, metadata=metadata, id=9)

    assert [(result.host, result.reply) for result in results] == [(1, b"A"), (2, b"B")]
    for timing in (result.timing for result in results):
        assert timing.handler_time_us > 0 and timing.attempt_count == 1
        assert timing.HasField("queue_time_us") and timing.HasField("network_time_us")
    assert (update.status, update.reply_count) == (update.STATUS_COMPLETE, 2)
    for request, shard_id in ((b"a", "77"), (b"b", "1")):
        received, remaining_seconds = calls[request]
        del received["user-agent"]
        added = {"coflow-shard-id": shard_id, "coflow-caller-uid": str(os.geteuid())}
        assert received == forwarded | added | {"coflow-id": "9"}
        assert 0 < remaining_seconds < TIMEOUT + 1  # gRPC rounds a timeout up.


def test_every_status_arrives_exactly_and_only_some_fail_over(deployment: Deployment) -> None:
    for code in [code for code in Code if code != Code.OK]:
        for size in (0, 10, 1500):
            message, details, calls = "é: %" * (size // 4), os.urandom(size), []
            for backend in deployment.backends.values():
                backend.handler = make_failing_handler(code, message, details, calls)
            [result], update = deployment.gather([[1]])
            error = result.error
            assert (error.code, error.message, error.details) == (code.value[0], message, details)
            assert not error.is_truncated
            assert update.miss_reason == update.MISS_REASON_SHARD_FAILED
            assert (update.reply_count, update.absent_shards) == (0, [0])
        # Each reply adds a token to the failover budget, and each failure below takes up to two.
        assert deployment.gather([[1]] * 10, method="/test.Index/Echo")[1].reply_count == 10
        # A hedge can also reach the second replica, so a final code gets several attempts.
        call_counts = []
        for _ in range(5):
            calls.clear()
            assert deployment.gather([[1, 2]])[0][0].error.code == code.value[0]
            call_counts.append(len(calls))
        assert min(call_counts) == (2 if code in FAILOVER_CODES else 1), code


def test_unknown_method_service_and_disallowed_method(deployment: Deployment) -> None:
    assert deployment.gather([[1]], method="/a/b")[0][0].error.code == Code.UNIMPLEMENTED.value[0]
    assert "absent" in deployment.gather([[1]], service="absent")[0][0].error.message
    deployment.start_shard(1, "--method=/test.Index/Echo")
    assert deployment.gather([[1]])[0][0].error.code == Code.PERMISSION_DENIED.value[0]


def test_largest_messages_pass_and_larger_ones_fail(deployment: Deployment) -> None:
    request = os.urandom((1 << 20) - 100)  # The limit includes the method.
    reply = (request * 9)[: 8 << 20]
    for backend in deployment.backends.values():
        backend.handler = lambda request, context: (request * 9)[: 8 << 20]
    results, _ = deployment.gather([[1], [2], [1]], request=request)
    assert [result.reply == reply for result in results] == [True] * 3
    deployment.backends[1].handler = lambda request, context: reply + b"x"
    [result], _ = deployment.gather([[1]], request=request)
    assert result.error.code == Code.RESOURCE_EXHAUSTED.value[0]


def test_many_results_fit_the_default_message_limit(deployment: Deployment) -> None:
    deployment.backends[1].handler = lambda request, context: bytes(100_000)
    responses = list(deployment.start_gather([[1]] * 200))
    assert max(response.ByteSize() for response in responses) < 4 << 20
    indexes = [result.shard_index for response in responses for result in response.results]
    assert sorted(indexes) == list(range(200))


def test_bad_request_is_refused_with_the_name_of_its_field(deployment: Deployment) -> None:
    cases = [
        ("shards", [], {}),
        ("replicas", [[]], {}),
        ("65537", [[65537]], {}),
        ("service", [[1]], {"service": ""}),
        ("method", [[1]], {"method": "Search"}),
        ("timeout_us", [[1]], {"timeout_us": 0}),
        ("timeout_us", [[1]], {"timeout_us": 2**64 - 1}),
        ("expected_handler_time_us", [[1]], {"expected_handler_time_us": 2**63}),
        ("weight", [[1]], {"weight": 0}),
        ("required_reply_count", [[1]], {"required_reply_count": 2}),
        ("request", [[1]], {"request": bytes((1 << 20) + 1)}),
        ("request", [{"replicas": [1], "request": b"a"}], {"request": b"b"}),
        ("metadata", [[1]], {"metadata": [("key", "a" * 30_000)]}),
    ]
    for expected_text, shards, options in cases:
        with pytest.raises(grpc.RpcError) as error:
            deployment.gather(shards, **options)
        assert error.value.code() == Code.INVALID_ARGUMENT, expected_text
        assert expected_text in error.value.details()
    with pytest.raises(grpc.RpcError):
        list(deployment.channel.unary_stream("/coflow.v1.Aggregator/Gather")(b"\xff\xff\xff"))
    assert deployment.gather([[1]])[1].reply_count == 1


def test_cancellation_reaches_the_server(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    handler.started_calls.get(timeout=TIMEOUT)
    stream.cancel()
    assert handler.ended_calls.get(timeout=TIMEOUT / 2) == b"query"


@pytest.mark.parametrize("options", [{"timeout_us": 5 * 10**6}, {"timeout_us": 0, "timeout": 10}])
def test_deadline_ends_the_call_and_names_absent_shards(
    deployment: Deployment, options: dict
) -> None:
    handler = deployment.backends[2].handler = BlockingHandler()
    results, update = deployment.gather([[1], [2]], request=b"query", **options)
    assert results[0].reply == b"query"
    assert (update.status, update.absent_shards) == (update.STATUS_MISSED, [1])
    assert update.miss_reason == update.MISS_REASON_DEADLINE
    assert handler.ended_calls.get(timeout=TIMEOUT) == b"query"


def test_min_reply_count_cancels_the_other_calls(deployment: Deployment) -> None:
    deployment.backends[2].handler = BlockingHandler()
    _, update = deployment.gather([[1], [2]], min_reply_count=1)
    assert (update.miss_reason, update.absent_shards) == (update.MISS_REASON_ENOUGH_REPLIES, [1])


def test_server_never_has_more_calls_than_the_concurrency(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]] * 3)
    releases = [handler.started_calls.get(timeout=TIMEOUT) for _ in range(2)]
    with pytest.raises(queue.Empty):
        handler.started_calls.get(timeout=0.5)
    for release in releases:
        release.set()
    handler.started_calls.get(timeout=TIMEOUT).set()
    assert read_stream(stream)[1].reply_count == 3


def test_no_cancel_holds_the_worker_until_the_handler_returns(deployment: Deployment) -> None:
    deployment.start_shard(1, "--no-cancel")
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1], [1]])
    releases = [handler.started_calls.get(timeout=TIMEOUT) for _ in range(2)]
    stream.cancel()
    next_stream = deployment.start_gather([[1]])
    with pytest.raises(queue.Empty):
        handler.started_calls.get(timeout=0.5)
    assert handler.ended_calls.empty()
    for release in releases:
        release.set()
    handler.started_calls.get(timeout=TIMEOUT).set()
    assert read_stream(next_stream)[1].reply_count == 1


def test_service_is_registered_only_while_the_server_is_reachable(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]])
    handler.started_calls.get(timeout=TIMEOUT)
    deployment.backends[1].stop()
    assert read_stream(stream)[0][0].error.code == Code.UNAVAILABLE.value[0]
    deployment.wait_for_log(1, "backend_unreachable")
    assert "search" in deployment.gather([[1]])[0][0].error.message
    assert [result.host for result in deployment.gather([[1, 2], [2, 1]])[0]] == [2, 2]
    deployment.backends[1].start()
    deployment.wait_for_shard(1)


def test_queued_calls_survive_the_stop_of_each_server_in_turn(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = deployment.backends[2].handler = BlockingHandler()
    blocking_stream = deployment.start_gather([[1], [1], [2], [2]])
    for _ in range(4):
        handler.started_calls.get(timeout=TIMEOUT)
    stream = deployment.start_gather([[1, 2]] * 20, method="/test.Index/Echo")
    deployment.gather([[1], [2]], service="unknown")  # It follows those calls to both hosts.
    deployment.backends[1].stop()
    deployment.wait_for_log(1, "backend_unreachable")
    deployment.backends[1].start()
    deployment.wait_for_shard(1)
    deployment.backends[2].stop()
    results, update = read_stream(stream)
    assert update.reply_count == 20, results
    assert read_stream(blocking_stream)[1].reply_count == 0
    assert handler.started_calls.empty()


def test_call_that_crosses_a_goaway_is_repeated(deployment: Deployment) -> None:
    # RFC 9113, section 6.8: a last stream id of 0 means that the server has processed no call.
    goaway_frame = bytes([0, 0, 8, 7]) + bytes(13)
    relay_path, backend_path = (str(deployment.directory / name) for name in ("relay", "backend1"))

    def relay_first_connection(listener: socket.socket) -> None:
        with listener.accept()[0] as bridge, socket.socket(socket.AF_UNIX) as server:
            server.connect(backend_path)
            os.unlink(relay_path)
            os.symlink(backend_path, relay_path)
            while True:
                source = select.select([bridge, server], [], [], TIMEOUT)[0][0]
                data = source.recv(1 << 16)
                if not data or b"crossing query" in data:
                    break
                (server if source is bridge else bridge).sendall(data)
            bridge.sendall(goaway_frame)
            has_ended.wait(TIMEOUT)

    has_ended = threading.Event()
    with socket.socket(socket.AF_UNIX) as listener, concurrent.futures.ThreadPoolExecutor() as pool:
        listener.bind(relay_path)
        listener.listen()
        listener.settimeout(TIMEOUT)
        relay = pool.submit(relay_first_connection, listener)
        deployment.backends[1].target = f"unix:{relay_path}"
        deployment.start_shard(1)
        results, _ = deployment.gather([[1]], request=b"crossing query")
        has_ended.set()
        relay.result()
    assert results[0].reply == b"crossing query", results


def test_bridge_that_waits_for_its_daemon_stops_at_sigterm(deployment: Deployment) -> None:
    deployment.backends[1].stop()
    deployment.wait_for_log(1, "backend_unreachable")
    deployment.cluster.kill_host(1)
    deployment.backends[1].start()
    time.sleep(2)  # The bridge connects to the server, and starts to register its service.
    deployment.bridges[1].terminate()
    assert deployment.bridges[1].wait(TIMEOUT) == 0
    assert "registration_failed" not in (deployment.directory / "bridge1.log").read_text()


def test_bridges_continue_after_their_daemons_restart(deployment: Deployment) -> None:
    for host in (0, 1):
        deployment.cluster.restart_host(host)
        deployment.wait_for_shard(1)


@pytest.mark.parametrize("host", [0, 1])
def test_sigterm_lets_a_running_call_finish(deployment: Deployment, host: int) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    release = handler.started_calls.get(timeout=TIMEOUT)
    deployment.bridges[host].send_signal(signal.SIGTERM)
    if host == 0:
        wait_until(lambda: not deployment.listen_path.exists())
    else:
        wait_until(lambda: deployment.gather([[1]], method="/test.Index/Echo")[1].reply_count == 0)
    release.set()
    assert read_stream(stream)[0][0].reply == b"query"
    assert deployment.bridges[host].wait(TIMEOUT) == 0


def test_call_that_a_stopping_server_drops_fails_over(deployment: Deployment) -> None:
    deployment.backends[1].handler = make_failing_handler(Code.CANCELLED, "CANCELLED", b"", [])
    results, _ = deployment.gather([[1, 2], [2, 1]] * 8, request=b"query")
    assert [result.reply for result in results] == [b"query"] * 16


def test_dropped_call_runs_on_its_host_in_the_second_pass(deployment: Deployment) -> None:
    drop_call = make_failing_handler(Code.CANCELLED, "CANCELLED", b"", [])
    dropped_hosts = set()

    def drop_first_call(host: int, request: bytes, context: Any) -> bytes:
        if host not in dropped_hosts:
            dropped_hosts.add(host)
            drop_call(request, context)
        return request

    for host in (1, 2):
        deployment.backends[host].handler = functools.partial(drop_first_call, host)
    assert deployment.gather([[1, 2]], request=b"query")[0][0].reply == b"query"


def test_new_server_is_registered_while_the_old_one_finishes_a_call(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    release = handler.started_calls.get(timeout=TIMEOUT)
    deployment.backends[1].start_graceful_stop()
    wait_until(lambda: deployment.gather([[1]], method="/test.Index/Echo")[1].reply_count == 0)
    deployment.wait_for_log(1, "backend_unreachable")
    deployment.backends[1].start()
    deployment.wait_for_shard(1)
    release.set()
    assert read_stream(stream)[0][0].reply == b"query"


def test_listener_accepts_connections_while_its_shard_drains(deployment: Deployment) -> None:
    listen_path = deployment.directory / "second.sock"
    deployment.start_shard(1, f"--listen={listen_path}")
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    release = handler.started_calls.get(timeout=TIMEOUT)
    deployment.bridges[1].terminate()
    deployment.wait_for_log(1, "stopping")
    with grpc.insecure_channel(f"unix:{listen_path}") as channel:
        grpc.channel_ready_future(channel).result(TIMEOUT / 2)
    release.set()
    assert read_stream(stream)[0][0].reply == b"query"


def test_stopping_listener_never_answers_cancelled(deployment: Deployment) -> None:
    request = deployment.messages.GatherRequest(
        service="search", method=METHOD, timeout_us=TIMEOUT * 10**6, shards=[{"replicas": [1]}]
    ).SerializeToString()

    def call_until_unreachable(channel: grpc.Channel, started: threading.Event) -> Code:
        while True:
            try:
                list(channel.unary_stream("/coflow.v1.Aggregator/Gather")(request))
                started.set()
            except grpc.RpcError as error:
                if error.details() != "the bridge is stopping":
                    return error.code()

    for _ in range(20):
        options, started = [("grpc.use_local_subchannel_pool", 1)], threading.Event()
        with (
            grpc.insecure_channel(f"unix:{deployment.listen_path}", options) as channel,
            concurrent.futures.ThreadPoolExecutor(8) as executor,
        ):
            grpc.channel_ready_future(channel).result(TIMEOUT)
            futures = [executor.submit(call_until_unreachable, channel, started) for _ in range(8)]
            started.wait(TIMEOUT)
            deployment.bridges[0].terminate()
            assert {future.result() for future in futures} == {Code.UNAVAILABLE}
        deployment.start_bridge(0, f"--listen={deployment.listen_path}")
        deployment.wait_for_log(0, "listening")


def test_stopping_bridge_delivers_a_long_status(deployment: Deployment) -> None:
    blocker, details = BlockingHandler(), os.urandom(300)
    fail = make_failing_handler(Code.FAILED_PRECONDITION, "", details, [])
    deployment.backends[1].handler = lambda *call: fail(blocker(*call), call[1])
    stream = deployment.start_gather([[1]])
    release = blocker.started_calls.get(timeout=TIMEOUT)
    deployment.bridges[1].terminate()
    deployment.wait_for_log(1, "stopping")
    release.set()
    assert read_stream(stream)[0][0].error.details == details


def test_many_long_statuses_wait_for_their_fetch(
    deployment: Deployment, lead: coflow.Client
) -> None:
    message = "m" * 300
    deployment.backends[1].handler = make_failing_handler(Code.ABORTED, message, b"", [])
    metadata = {"coflow-grpc-method": METHOD}
    replies = list(lead.gather("search", [1] * 1100, timeout=60, metadata=metadata))
    assert len(replies) == 1100
    process_id, index = str(replies[0].error).split("id=")[1].split(":")[0].split(".")
    (fetched,) = lead.gather(f"grpc-status#{process_id}", [1], index.encode(), timeout=60)
    assert fetched.error is None and bytes(fetched.payload).endswith(message.encode())


def test_fetched_statuses_do_not_evict_one_that_waits(
    deployment: Deployment, lead: coflow.Client
) -> None:
    deployment.backends[1].handler = make_failing_handler(Code.ABORTED, "", bytes(65_536), [])
    metadata = {"coflow-grpc-method": METHOD}
    (reply,) = lead.gather("search", [1], timeout=60, metadata=metadata)
    for _ in range(12):  # 100 MiB, with the encoding.
        deployment.gather([[1]] * 100)
    process_id, index = str(reply.error).split("id=")[1].split(":")[0].split(".")
    (fetched,) = lead.gather(f"grpc-status#{process_id}", [1], index.encode(), timeout=60)
    assert fetched.error is None


@pytest.mark.parametrize(
    "message, details", [("é" * 32_768, b""), ("", os.urandom(65_536))], ids="ab"
)
def test_largest_status_arrives_exactly(
    deployment: Deployment, message: str, details: bytes
) -> None:
    deployment.backends[1].handler = make_failing_handler(Code.ABORTED, message, details, [])
    for _ in range(2):
        error = deployment.gather([[1]])[0][0].error
        assert (error.code, error.message, error.details) == (
            Code.ABORTED.value[0],
            message,
            details,
        )


def test_oversized_status_fails_only_its_own_call(deployment: Deployment) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    release = handler.started_calls.get(timeout=TIMEOUT)
    deployment.backends[1].handler = make_failing_handler(Code.ABORTED, "a" * 70_000, b"", [])
    assert deployment.gather([[1]])[0][0].error.code == Code.RESOURCE_EXHAUSTED.value[0]
    release.set()
    assert read_stream(stream)[0][0].reply == b"query"


@pytest.mark.parametrize("compression", [grpc.Compression.Gzip, grpc.Compression.Deflate])
def test_compressed_response_arrives_decompressed(deployment: Deployment, compression: Any) -> None:
    def repeat_request(request: bytes, context: Any) -> bytes:
        context.set_compression(compression)
        return request * 10**6

    deployment.backends[1].handler = repeat_request
    assert deployment.gather([[1]], request=b"ab")[0][0].reply == b"ab" * 10**6
    error = deployment.gather([[1]], request=b"123456789")[0][0].error
    assert error.code == Code.RESOURCE_EXHAUSTED.value[0]


@pytest.mark.parametrize("address", ["127.0.0.1", "localhost", "dns:///localhost"])
def test_backend_is_reached_over_tcp(deployment: Deployment, address: str) -> None:
    deployment.backends[1].stop()
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(2), [deployment.backends[1]])
    deployment.backends[1].target = f"{address}:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    deployment.start_shard(1)
    assert deployment.gather([[1]], request=b"query")[0][0].reply == b"query"
    server.stop(None).wait()
    deployment.wait_for_log(1, "backend_unreachable")


def test_oversized_metadata_fails_only_its_own_call(deployment: Deployment, lead: Any) -> None:
    handler = deployment.backends[1].handler = BlockingHandler()
    stream = deployment.start_gather([[1]], request=b"query")
    release = handler.started_calls.get(timeout=TIMEOUT)
    (reply,) = lead.gather(
        "search", [1], timeout=TIMEOUT, metadata={"token": "x" * 8000, "coflow-grpc-method": METHOD}
    )
    assert isinstance(reply.error, coflow.ResourceExhaustedError)
    release.set()
    assert read_stream(stream)[0][0].reply == b"query"


def test_embedded_node_replaces_the_daemon(deployment: Deployment) -> None:
    deployment.cluster.stop_host(1)
    deployment.start_shard(1, f"--cluster={deployment.directory}/cluster.toml", "--host=host1")
    assert deployment.gather([[1]], request=b"query")[0][0].reply == b"query"
    assert deployment.cluster.run_cli(1, "status").returncode == 0


def test_trace_metadata_reaches_the_shard(deployment: Deployment, lead: coflow.Client) -> None:
    received: queue.Queue = queue.Queue()

    def record_metadata(request: Any) -> bytes:
        received.put(
            {key: value.encode(errors="surrogateescape") for key, value in request.metadata_items}
        )
        return b""

    lead.serve("native", record_metadata)
    for value in (b"\x00\xff", b"\x00\xff", b"grpc-trace-bin"):
        expected = {"grpc-trace-bin": value, "grpc-tags-bin": value * 100}
        deployment.gather([[0]], service="native", method="", metadata=list(expected.items()))
        assert received.get(timeout=TIMEOUT) == expected


def test_gather_reaches_a_native_service(deployment: Deployment, lead: coflow.Client) -> None:
    lead.serve("native", lambda request: b"hits")
    assert deployment.gather([[0]], service="native", method="")[0][0].reply == b"hits"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to run a process as another user")
def test_another_user_cannot_use_the_socket(deployment: Deployment) -> None:
    assert deployment.listen_path.stat().st_mode & 0o777 == 0o600
    deployment.directory.chmod(0o755)
    deployment.listen_path.chmod(0o666)
    script = (
        "import socket, sys; client = socket.socket(socket.AF_UNIX); client.connect(sys.argv[1]);"
        "assert client.recv(1) == b''"
    )
    command = [sys.executable, "-c", script, deployment.listen_path]
    subprocess.run(command, user=12345, cwd="/", check=True, timeout=TIMEOUT)
    deployment.wait_for_log(0, "refused a connection from uid 12345")


def test_bad_flags_are_refused(deployment: Deployment) -> None:
    shard = [f"--backend={deployment.backends[1].target}", "--concurrency=1"]
    config = deployment.directory / "bridge.toml"
    config.write_text('servce = "search"\n')
    cases = [
        ([], 2, "--service or --listen"),
        (["--service=a"], 2, "requires"),
        (["--service=a", shard[0], "--concurrency=0"], 2, "--concurrency"),
        (["--service=" + "a" * 65, *shard], 2, "1 to 64, got 65"),
        (["--service=a", *shard, "--method=Search"], 2, "/package.Service/Method"),
        (["--service=a", "--backend", "", shard[1]], 2, "backend"),
        ([f"--config={config}"], 2, "servce"),
        ([f"--listen={deployment.listen_path}"], 1, "is using"),
    ]
    for flags, expected_status, expected_text in cases:
        command = [deployment.program, f"--socket={deployment.cluster.get_socket_path(0)}", *flags]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
        assert result.returncode == expected_status, flags
        assert expected_text in result.stderr
