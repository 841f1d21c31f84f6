"""Checks a query on the client, if the client already has futures of its results.

It fetches those without waiting for the scheduler to read the graph, and they share their status
with the futures of the earlier queries. So only the call that submits the query can raise an error.
"""

import asyncio
import concurrent.futures
import functools
import threading
import time
from collections.abc import Collection
from typing import Any

from distributed import Client, Scheduler, rpc

from coflow.dask._coordinator import Coordinator, call_coordinator, is_barrier_key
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


def _wait_for_earlier_graphs(client: Any, keys: Collection[Any]) -> list[Any]:
    """Returns the pending ones of `keys` whose graphs the scheduler has not read yet.

    An asynchronous client cannot wait for them, because its event loop sends those graphs.
    """
    deadline = time.monotonic() + _GRAPH_TIMEOUT_SECONDS
    while keys := [
        key for key in keys if getattr(client.futures.get(key), "status", "") == "pending"
    ]:
        keys = _call_coordinator(client, Coordinator.list_unrequested_keys, keys)
        if not keys or client.asynchronous or time.monotonic() >= deadline:
            break
        time.sleep(_GRAPH_POLL_SECONDS)
    return list(keys)


def register_query_check() -> None:
    submit_builtin = Client._graph_to_futures

    @functools.wraps(submit_builtin)
    def submit_graph(
        client: Any, expr: Any, keys: Collection[Any], *arguments: Any, **options: Any
    ) -> Any:
        held_keys = {key for key in keys if key in client.futures}
        if len(held_keys) > 1:
            if barrier_keys := list(filter(is_barrier_key, expr.__dask_graph__())):
                unread_keys = _wait_for_earlier_graphs(client, held_keys)
                call = Coordinator.check_query, held_keys, barrier_keys, unread_keys
                if error := _call_coordinator(client, *call):
                    raise error
        return submit_builtin(client, expr, keys, *arguments, **options)

    Client._graph_to_futures = submit_graph
