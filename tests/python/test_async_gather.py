"""Gathers and services through the asyncio client."""

import asyncio
import contextlib
import random

import pytest
from conftest import HOST_COUNT

import coflow
from coflow import MissReason, Status

TIMEOUT = 60


@pytest.fixture
def run_with_clients(cluster):
    """Runs a coroutine function with one client for each host."""

    async def run(function):
        async with contextlib.AsyncExitStack() as stack, asyncio.timeout(TIMEOUT / 2):
            paths = map(cluster.get_socket_path, range(HOST_COUNT))
            clients = [await coflow.AsyncClient.connect(path) for path in paths]
            for client in clients:
                stack.callback(client.close)
            await function(*clients)

    return lambda function: asyncio.run(run(function))


def test_concurrent_two_tier_gathers(run_with_clients):
    query_count = 50

    @run_with_clients
    async def _(root, aggregator, shard):
        barrier = asyncio.Barrier(query_count)

        async def aggregate(request):
            await barrier.wait()
            gather = aggregator.gather("shard", [0, 2], request.payload, parent=request)
            return b"+".join(sorted([reply.payload async for reply in gather]))

        await root.serve("shard", lambda request: request.payload + b"a")
        await shard.serve("shard", lambda request: request.payload + b"b")
        await aggregator.serve("top", aggregate)
        gathers = [
            root.gather("top", [1], b"%d" % index, timeout=TIMEOUT) for index in range(query_count)
        ]
        for index, gather in enumerate(gathers):
            assert (await gather).status == Status.COMPLETE
            assert [reply.payload async for reply in gather] == [b"%da+%db" % (index, index)]
            (timing,) = [reply.timing async for reply in gather]
            assert timing.handler_time > 0 and timing.attempt_count == 1


@pytest.mark.parametrize("ending", ["cancel", "stop_serving", "close"])
def test_task_of_a_handler_is_cancelled(run_with_clients, ending):
    @run_with_clients
    async def _(lead, slow_shard, fast_shard):
        has_started, has_ended = asyncio.Event(), asyncio.Event()

        async def wait_forever(request):
            has_started.set()
            try:
                await asyncio.Future()
            finally:
                has_ended.set()

        await slow_shard.serve("test", wait_forever)
        await fast_shard.serve("test", lambda request: b"hits")
        gather = lead.gather("test", [1, 2], timeout=TIMEOUT)
        assert await anext(aiter(gather)) == (1, 2, b"hits", None)
        await has_started.wait()
        if ending == "cancel":
            gather.cancel()
        elif ending == "stop_serving":
            await slow_shard.stop_serving("test", timeout=0.01)
            assert has_ended.is_set()
        else:
            slow_shard.close()
        await has_ended.wait()
        outcome = [event async for event in gather.watch()][-1]
        expected = MissReason.CANCELLED if ending == "cancel" else MissReason.SHARD_FAILED
        assert (outcome.miss_reason, outcome.absent_shards) == (expected, [0])


@pytest.mark.parametrize("cancels_gather", [False, True])
def test_timeout_of_stop_does_not_cancel_a_task_twice(run_with_clients, cancels_gather):
    @run_with_clients
    async def _(lead, shard, other_shard):
        has_started, is_cancelled, has_cleaned_up = (asyncio.Event() for _ in range(3))

        async def clean_up_slowly(request):
            has_started.set()
            try:
                await asyncio.Future()
            finally:
                is_cancelled.set()
                await asyncio.sleep(0.3)
                has_cleaned_up.set()

        await shard.serve("test", clean_up_slowly)
        gather = lead.gather("test", [1], timeout=TIMEOUT)
        await has_started.wait()
        if cancels_gather:
            gather.cancel()
            await is_cancelled.wait()
        await shard.stop_serving("test", timeout=0.05)
        assert has_cleaned_up.is_set()


@pytest.mark.parametrize("method", ["stop_serving", "aclose"])
def test_stop_delivers_the_reply_of_a_running_task(run_with_clients, method):
    @run_with_clients
    async def _(lead, shard, other_shard):
        has_started = asyncio.Event()

        async def reply_slowly(request):
            has_started.set()
            await asyncio.sleep(0.1)
            return b"hits"

        await shard.serve("test", reply_slowly)
        gather = lead.gather("test", [1], timeout=TIMEOUT)
        await has_started.wait()
        await (shard.aclose(TIMEOUT) if method == "aclose" else shard.stop_serving("test", TIMEOUT))
        assert (await gather).status == Status.COMPLETE


@pytest.mark.parametrize("wrap", [asyncio.gather, asyncio.ensure_future])
def test_stop_in_a_child_task_does_not_wait_for_its_handler(run_with_clients, wrap):
    @run_with_clients
    async def _(lead, shard, other_shard):
        async def stop_service(request):
            await wrap(shard.stop_serving("test", timeout=5))
            return b"stopped"

        await shard.serve("test", stop_service)
        assert (await lead.gather("test", [1], timeout=TIMEOUT)).status == Status.COMPLETE


@pytest.mark.parametrize("concurrency, expected_count", [(0, 6), (3, 3)])
def test_concurrency_limits_the_tasks(run_with_clients, concurrency, expected_count):
    @run_with_clients
    async def _(lead, shard, other_shard):
        barrier, running, counts = asyncio.Barrier(expected_count), set(), []

        async def count_tasks(request):
            running.add(request)
            await barrier.wait()
            await asyncio.sleep(0.01)
            counts.append(len(running))
            running.remove(request)
            return b"hits"

        await shard.serve("test", count_tasks, concurrency=concurrency)
        assert (await lead.gather("test", [1] * 6, timeout=TIMEOUT)).status == Status.COMPLETE
        assert max(counts) == expected_count


@pytest.mark.parametrize("error_class", [SystemExit, asyncio.CancelledError])
def test_any_exception_of_a_handler_fails_only_its_request(run_with_clients, error_class):
    def raise_error(request):
        raise error_class

    async def raise_error_in_task(request):
        raise error_class

    @run_with_clients
    async def _(lead, shard, other_shard):
        await shard.serve("test", raise_error)
        await other_shard.serve("test", raise_error_in_task)
        for _ in range(2):
            outcome = await lead.gather("test", [1, 2], timeout=TIMEOUT)
            assert outcome.miss_reason == MissReason.SHARD_FAILED


def test_cancellations_do_not_affect_other_requests(cluster, run_with_clients):
    async def echo_request(request):
        for _ in range(request.payload[0] % 4):
            await asyncio.sleep(0)
        return request.payload

    def run_gathers(seed):
        generator = random.Random(seed)
        with coflow.Client(cluster.get_socket_path(0)) as lead:
            for _ in range(200):
                payloads = [generator.randbytes(8) for _ in range(8)]
                options = {"shard_requests": payloads, "timeout": TIMEOUT / 4}
                lead.gather("test", [1] * 8, min_reply_count=1, **options).wait()
                replies = sorted(lead.gather("test", [1] * 8, **options))
                assert [reply.payload for reply in replies] == payloads

    @run_with_clients
    async def _(lead, shard, _):
        await shard.serve("test", echo_request)
        await asyncio.gather(*(asyncio.to_thread(run_gathers, seed) for seed in range(4)))


def test_exception_of_a_coroutine_is_the_result_of_its_shard(run_with_clients):
    @run_with_clients
    async def _(lead, shard, _):
        async def refuse(request):
            raise coflow.ResourceExhaustedError("busy")

        await shard.serve("test", refuse)
        [reply] = [reply async for reply in lead.gather("test", [1], timeout=TIMEOUT)]
        assert isinstance(reply.error, coflow.ResourceExhaustedError) and "busy" in str(reply.error)


def test_embedded_node_holds_stored_coflows_and_serves_its_socket(cluster, cluster_directory):
    async def run():
        socket_path = cluster_directory / "embedded.sock"
        async with (
            await coflow.AsyncClient.start_embedded(
                cluster_directory / "cluster.toml",
                1,
                data_directory=cluster_directory / "data1",
                socket_path=socket_path,
            ) as embedded,
            await coflow.AsyncClient.connect(socket_path) as other_job,
        ):
            await other_job.serve("test", lambda request: b"hits")
            assert (await embedded.gather("test", [1], timeout=TIMEOUT)).status == Status.COMPLETE
            spec = embedded.create_spec(1, [0], timeout=TIMEOUT)
            await embedded.open(spec, [0])
            await other_job.send(spec, 0, b"stored")
            assert (await embedded.read(spec)).flows == {0: b"stored"}

    cluster.kill_host(1)
    asyncio.run(run())
