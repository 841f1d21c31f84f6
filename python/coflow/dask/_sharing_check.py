"""Keeps the futures of a rejected query out of a `distributed.Queue` or `distributed.Variable`.

Those store only a future's key. If its task also serves another query, the task has no error, so
whoever got that key would get rows of the wrong run. The functions here run on the client.
"""

import asyncio
import functools
import uuid
import weakref
from collections.abc import Callable, Collection
from typing import Any

from dask.utils import parse_timedelta
from distributed import Future, Queue, Variable

from coflow.dask._lineage import RejectedQueryError

# By client: its latest query of several keys, until the scheduler is known to have read it.
_unconfirmed_queries: weakref.WeakKeyDictionary[Any, object] = weakref.WeakKeyDictionary()


def record_submitted_query(client: Any, keys: Collection[Any]) -> None:
    """One started task has the rows of one run, so only several can be rejected as a mix."""
    if len(keys) > 1:
        _unconfirmed_queries[client] = object()


async def _wait_for_rejections(client: Any) -> None:
    """The scheduler handles a client's stream in order, and reports an unknown key as cancelled."""
    if query := _unconfirmed_queries.get(client):
        marker = Future(f"coflow-marker-{uuid.uuid4().hex}", client)
        client._send_to_scheduler({"op": "report-key", "key": marker.key})
        await marker._state.wait()
        if _unconfirmed_queries.get(client) is query:
            del _unconfirmed_queries[client]


def _add_check(share_builtin: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(share_builtin)
    async def share_value(container: Any, value: Any, timeout: Any = None) -> None:
        if isinstance(value, Future) and (client := value.client):
            if client.status == "running":  # Its event loop need not be the container's.
                wait, loop = _wait_for_rejections(client), client.loop.asyncio_loop
                completion = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(wait, loop))
                await asyncio.wait_for(completion, parse_timedelta(timeout))
            if value.status == "error" and isinstance(value._state.exception, RejectedQueryError):
                raise RejectedQueryError(*value._state.exception.args)
        await share_builtin(container, value, timeout)

    return share_value


def register_sharing_check() -> None:
    Queue._put = _add_check(Queue._put)
    Variable._set = _add_check(Variable._set)
