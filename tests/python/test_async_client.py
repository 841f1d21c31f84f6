"""The asyncio client, on a real local cluster."""

import asyncio
import contextlib

import pytest

import coflow

TIMEOUT = 120


@pytest.fixture
def run_scenario(cluster):
    async def run_with_clients(scenario):
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(await coflow.AsyncClient.connect(socket_path))
                for socket_path in map(cluster.get_socket_path, range(2))
            ]
            await scenario(*clients)

    return lambda scenario: asyncio.run(run_with_clients(scenario), debug=True)


def test_concurrent_coflows_get_their_own_bytes(run_scenario):
    async def run_coflow(lead, sender, coflow_id):
        spec = lead.create_spec(coflow_id, range(4), timeout=TIMEOUT)
        await lead.open(spec, range(4))
        payloads = {flow_id: f"{coflow_id}/{flow_id}".encode() for flow_id in range(4)}
        sends = [sender.send(spec, *item) for item in payloads.items()]
        result, update, *_ = await asyncio.gather(lead.read(spec), sender.wait(spec), *sends)
        await lead.release(spec)
        assert result.flows == payloads
        assert update.status == coflow.Status.COMPLETE

    async def scenario(lead, sender):
        await asyncio.gather(*(run_coflow(lead, sender, coflow_id) for coflow_id in range(50)))

    run_scenario(scenario)


def test_cancelled_wait_leaves_the_request_and_other_waiters(run_scenario, tmp_path):
    async def scenario(lead, sender):
        spec = lead.create_spec(1, [0, 1], timeout=TIMEOUT)
        updates = lead.open_and_watch(spec, [0, 1])
        send = sender.send(spec, 0, b"first")
        other_waiter = asyncio.ensure_future(send)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(send, 0.01)

        (tmp_path / "flow").write_bytes(b"second")
        await sender.send_file(spec, 1, tmp_path / "flow")
        await other_waiter
        assert send.is_done()
        assert [update.status async for update in updates][-1] == coflow.Status.COMPLETE

    run_scenario(scenario)


def test_errors_reach_the_waiting_task(run_scenario):
    async def scenario(lead, sender):
        assert (await lead.list_hosts())["host1"] == sender.host_id
        specs = [lead.create_spec(coflow_id, [0, 1], timeout=TIMEOUT) for coflow_id in range(2)]
        await asyncio.gather(*(lead.open(spec, [0, 1]) for spec in specs))
        sends = [asyncio.ensure_future(sender.send(spec, 0, b"x")) for spec in specs]

        await lead.cancel(specs[0])
        assert (await lead.get_status(specs[0])).status == coflow.Status.MISSED
        with pytest.raises(coflow.MissedError):
            await sends[0]
        sender.close()
        with pytest.raises(coflow.UnavailableError):
            await sends[1]

    run_scenario(scenario)


def test_use_in_another_event_loop_is_an_error(cluster):
    client = asyncio.run(coflow.AsyncClient.connect(cluster.get_socket_path(0)))
    with pytest.raises(RuntimeError, match="event loop"):
        asyncio.run(client.list_hosts())
    client.close()
