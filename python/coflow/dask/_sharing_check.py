"""Keeps the futures of a rejected query out of a `distributed.Queue` or `distributed.Variable`.

Those store only a future's key. If its task also serves another query, the task has no error, so
whoever got that key would get rows of the wrong run. The functions here run on the client.
"""

import asyncio
import concurrent.futures
import contextlib
import functools
import io
import uuid
import weakref
from collections.abc import Callable, Collection
from typing import Any

import cloudpickle
from distributed import Future, Queue, Variable

from coflow.dask._lineage import RejectedQueryError

# By each client that has submitted a query of several keys: the wait for the rejections of all
# those, or None if nothing has needed it since the last.
_wait_by_client: weakref.WeakKeyDictionary[
    Any, concurrent.futures.Future[None] | None
] = weakref.WeakKeyDictionary()


def record_submitted_query(client: Any, keys: Collection[Any]) -> None:
    """One started task has the rows of one run, so only several can be rejected as a mix."""
    if len(keys) > 1:
        with client._refcount_lock:
            _wait_by_client[client] = None


async def _wait_for_marker(client: Any) -> None:
    """The scheduler handles a client's stream in order, and reports an unknown key as cancelled."""
    marker = Future(f"coflow-marker-{uuid.uuid4().hex}", client)
    client._send_to_scheduler({"op": "report-key", "key": marker.key})
    await marker._state.wait()


async def _wait_for_rejections(client: Any) -> None:
    """It can run on another client's event loop. Concurrent calls return in their order."""
    if client is None or client.status != "running" or client not in _wait_by_client:
        return
    with client._refcount_lock:
        wait = _wait_by_client[client]
        if wait is None:
            loop = client.loop.asyncio_loop
            wait = asyncio.run_coroutine_threadsafe(_wait_for_marker(client), loop)
            _wait_by_client[client] = wait
    await asyncio.shield(asyncio.wrap_future(wait))


def _list_futures(value: Any) -> list[Any]:
    """Dask's `futures_of` skips most containers, and can compute to build a collection's graph."""
    futures: list[Any] = []

    class FutureRecorder(cloudpickle.Pickler):
        def persistent_id(self, member: Any) -> None:
            if isinstance(member, Future):
                futures.append(member)

    pickler = FutureRecorder(io.BytesIO(), protocol=5, buffer_callback=lambda buffer: False)
    with contextlib.suppress(Exception):  # Dask has other serializers, and reports their errors.
        pickler.dump(value)
    return futures


def _add_check(share_builtin: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(share_builtin)
    async def share_value(container: Any, value: Any, timeout: Any = None) -> None:
        # A value without a future waits too, so that it overtakes none.
        await _wait_for_rejections(container.client)
        futures = _list_futures(value)
        for client in {future.client for future in futures} - {container.client}:
            await _wait_for_rejections(client)
        for future in futures:
            if future.status == "error" and isinstance(future._state.exception, RejectedQueryError):
                raise RejectedQueryError(*future._state.exception.args)
        await share_builtin(container, value, timeout)

    return share_value


def register_sharing_check() -> None:
    Queue._put = _add_check(Queue._put)
    Variable._set = _add_check(Variable._set)
