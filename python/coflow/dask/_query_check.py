"""Checks a query on the client, if the client already has futures of its results.

It fetches those without waiting for the scheduler to read the graph, and they share their status
with the futures of the earlier queries. So only the call that submits the query can raise an error.
"""

import asyncio
import concurrent.futures
import functools
from collections.abc import Collection
from typing import Any

from distributed import Client, Scheduler, rpc

from coflow.dask._coordinator import Coordinator, call_coordinator, is_barrier_key
from coflow.dask._worker import call_remote_function


def _call_coordinator(client: Any, *call: Any) -> Any:
    """Blocks, also on the event loop of an asynchronous client."""
    for scheduler in list(Scheduler._instances):
        if client.asynchronous and scheduler.loop is client.loop:
            if scheduler.id == client.scheduler_info().get("id"):
                return call_coordinator(*call, dask_scheduler=scheduler)

    async def call_scheduler() -> Any:
        async with rpc(client.scheduler.address, connection_args=client.connection_args) as remote:
            return await call_remote_function(remote.run_function, call_coordinator, *call)

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, call_scheduler()).result()


def register_query_check() -> None:
    submit_builtin = Client._graph_to_futures

    @functools.wraps(submit_builtin)
    def submit_graph(
        client: Any, expr: Any, keys: Collection[Any], *arguments: Any, **options: Any
    ) -> Any:
        held_keys = {key for key in keys if key in client.futures}
        if len(held_keys) > 1:
            if barrier_keys := list(filter(is_barrier_key, expr.__dask_graph__())):
                call = Coordinator.check_query, held_keys, barrier_keys
                if error := _call_coordinator(client, *call):
                    raise error
        return submit_builtin(client, expr, keys, *arguments, **options)

    Client._graph_to_futures = submit_graph
