"""Checks a query on the client, if the client already has futures of its results.

It fetches those without waiting for the scheduler to read the graph, and they share their status
with the futures of the earlier queries. So only the call that submits the query can raise an error.
"""

import asyncio
import concurrent.futures
import contextlib
import functools
import threading
import time
import uuid
from collections.abc import Collection, Iterator
from typing import Any

from distributed import Client, Scheduler, rpc

from coflow.dask._coordinator import (
    QUERY_SENT_OPERATION,
    Coordinator,
    call_coordinator,
    is_barrier_key,
)
from coflow.dask._lineage import AnnouncedQuery
from coflow.dask._sharing_check import record_submitted_query
from coflow.dask._worker import call_remote_function


_GRAPH_POLL_SECONDS = 0.02
# A future that was unpickled can be pending without any graph.
_GRAPH_TIMEOUT_SECONDS = 60


def _call_coordinator(client: Any, *call: Any) -> Any:
    """Blocks, also on the event loop of an asynchronous client."""
    if not client.asynchronous:
        return client.run_on_scheduler(call_coordinator, *call)
    for scheduler in list(Scheduler._instances):
        if scheduler.loop is client.loop and scheduler.id == client.scheduler_info().get("id"):
            return call_coordinator(*call, dask_scheduler=scheduler)
    result: concurrent.futures.Future[Any] = concurrent.futures.Future()

    async def call_scheduler() -> None:
        try:
            address = client.scheduler.address
            async with rpc(address, connection_args=client.connection_args) as remote:
                response = await call_remote_function(remote.run_function, call_coordinator, *call)
            result.set_result(response)
        except Exception as error:
            result.set_exception(error)

    # An executor would refuse the call once the main thread has ended.
    threading.Thread(target=asyncio.run, args=[call_scheduler()]).start()
    return result.result()


def _wait_for_earlier_graphs(client: Any, keys: Collection[Any]) -> None:
    """Waits until the scheduler has read the graphs of the pending ones of `keys`.

    An asynchronous client cannot, because its event loop sends those graphs. A conflict then fails
    the futures that the query shares with them, when the scheduler reads them.
    """
    deadline = time.monotonic() + _GRAPH_TIMEOUT_SECONDS
    while not client.asynchronous and time.monotonic() < deadline:
        keys = [key for key in keys if getattr(client.futures.get(key), "status", "") == "pending"]
        keys = keys and _call_coordinator(client, Coordinator.list_unrequested_keys, keys)
        if not keys:
            return
        time.sleep(_GRAPH_POLL_SECONDS)


@contextlib.contextmanager
def _announce_query(client: Any, expr: Any, keys: Collection[Any]) -> Iterator[None]:
    held_keys = {key for key in keys if key in client.futures}
    barrier_keys = list(filter(is_barrier_key, expr.__dask_graph__())) if len(held_keys) > 1 else []
    if not barrier_keys:
        yield
        return
    _wait_for_earlier_graphs(client, held_keys)
    query = AnnouncedQuery(uuid.uuid4().hex, client.id, held_keys, barrier_keys)
    if error := _call_coordinator(client, Coordinator.announce_query, query):
        raise error
    try:
        yield
    finally:
        client._send_to_scheduler({"op": QUERY_SENT_OPERATION, "query_id": query.id})


def register_query_check() -> None:
    submit_builtin = Client._graph_to_futures

    @functools.wraps(submit_builtin)
    def submit_graph(
        client: Any, expr: Any, keys: Collection[Any], *arguments: Any, **options: Any
    ) -> Any:
        with _announce_query(client, expr, keys):
            futures = submit_builtin(client, expr, keys, *arguments, **options)
        record_submitted_query(client, keys)
        return futures

    Client._graph_to_futures = submit_graph
