"""The asyncio client."""

from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterable
from typing import Any, Self

from coflow import _base
from coflow._base import BaseClient, BaseSendHandle, Parameters, Path, ResultType, StartMethod
from coflow._gather import AsyncGather
from coflow._native import (
    DEFAULT_DRAIN_TIMEOUT,
    DEFAULT_VERSION_WEIGHT,
    Connection,
    Operation,
    Spec,
)
from coflow._serving import Handler, LoopService
from coflow._values import StatusUpdate, decode_update
from coflow._waiting import LoopWaiter


def _make_coroutine(
    start: StartMethod[Parameters, ResultType]
) -> Callable[Parameters, Coroutine[Any, Any, ResultType]]:
    async def await_result(*arguments: Any, **options: Any) -> ResultType:
        client: AsyncClient = arguments[0]
        operation, decode = start(*arguments, **options)
        return decode(await client._wait_for_reply(operation))

    return _base.describe_method(await_result, start)


class AsyncSendHandle(BaseSendHandle):
    """A flow that has been started. Awaiting it is `SendHandle.wait`."""

    __slots__ = ()

    def __await__(self) -> Generator[Any, None, None]:
        yield from self._client._wait_for_reply(self._operation).__await__()


class AsyncClient(
    BaseClient[AsyncGather, AsyncSendHandle, AsyncIterator[StatusUpdate], LoopService]
):
    """`Client` for one event loop. Cancelling a task ends its wait, but not its request."""

    _gather_class = AsyncGather
    _send_handle_class = AsyncSendHandle

    def __init__(self, connection: Connection, waiter: LoopWaiter) -> None:
        """Internal; use `connect`."""
        super().__init__(connection)
        self._wait_for_reply = waiter.wait_for_reply

    @classmethod
    async def connect(
        cls, socket_path: Path | None = None, *, reconnect_timeout: float = 30
    ) -> Self:
        """See `Client.__init__`."""
        waiter = LoopWaiter()
        return cls(
            await waiter.wait_for_reply(_base.start_connect(socket_path, reconnect_timeout)), waiter
        )

    @classmethod
    async def start_embedded(
        cls,
        cluster_file: Path,
        host: str | int,
        *,
        data_directory: Path | None = None,
        socket_path: Path | None = None,
    ) -> Self:
        """See `Client.start_embedded`."""
        waiter = LoopWaiter()
        operation = _base.start_embedded_node(cluster_file, host, data_directory, socket_path)
        return cls(await waiter.wait_for_reply(operation), waiter)

    @classmethod
    async def join_cluster(
        cls,
        seeds: str,
        key_file: Path | None = None,
        *,
        name: str = "",
        rack: str = "",
        zone: str = "",
        bind_address: str = "",
        address: str = "",
        link_mbps: float = 0,
        metrics_address: str = "",
        socket_path: Path | None = None,
    ) -> Self:
        """See `Client.join_cluster`."""
        waiter = LoopWaiter()
        operation = _base.start_joiner_node(
            seeds,
            key_file,
            (name, rack, zone, bind_address, address),
            link_mbps,
            metrics_address,
            socket_path,
        )
        return cls(await waiter.wait_for_reply(operation), waiter)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.aclose()

    async def aclose(self, timeout: float = DEFAULT_DRAIN_TIMEOUT) -> None:
        """See `Client.close`."""
        try:
            for _, drained in self._start_drain(None, timeout):
                await self._wait_for_reply(drained)
        finally:
            self.close()

    def close(self) -> None:
        """Like `aclose`, but cancels the running requests of services at once."""
        self._finalizer()

    async def serve(
        self,
        service: str,
        handler: Handler,
        *,
        concurrency: int = 0,
        allowed_uids: Iterable[int] = (),
        allow_all_users: bool = False,
        shard_ids: Iterable[int] = (),
        version: str | None = None,
        weight: int = DEFAULT_VERSION_WEIGHT,
    ) -> None:
        """See `Client.serve`. `handler` runs in the event loop, so it must not block.

        A coroutine function runs as one task for each request, which is cancelled with the request.
        If the tasks wait for something of limited capacity, such as an executor, state that
        capacity as `concurrency`. Without it, the number of tasks is not limited.
        """
        arguments = service, allowed_uids, allow_all_users, 1, concurrency
        with self._start_serve(
            lambda queue: LoopService(service, queue, handler, self),
            *arguments,
            shard_ids,
            version,
            weight,
        ) as (_, registered):
            await self._wait_for_reply(registered)

    async def stop_serving(
        self, service: str, timeout: float = DEFAULT_DRAIN_TIMEOUT, *, version: str | None = None
    ) -> None:
        """See `Client.stop_serving`."""
        for tasks, drained in self._start_drain(service, timeout, version):
            await self._wait_for_reply(drained)
            await tasks.wait_for_handlers()
        self._remove_drained_services()

    list_hosts = _make_coroutine(BaseClient._start_list_hosts)
    update_service = _make_coroutine(BaseClient._start_update_service)
    open = _make_coroutine(BaseClient._start_open)
    read = _make_coroutine(BaseClient._start_read)
    release = _make_coroutine(BaseClient._start_release)
    find_coflows = _make_coroutine(BaseClient._start_find_coflows)
    release_coflows = _make_coroutine(BaseClient._start_release_coflows)
    move_receiver = _make_coroutine(BaseClient._start_move_receiver)
    cancel = _make_coroutine(BaseClient._start_cancel)
    get_status = _make_coroutine(BaseClient._start_get_status)

    async def wait(self, spec: Spec) -> StatusUpdate:
        """See `Client.wait`."""
        return [update async for update in self.watch(spec)][-1]

    async def _iterate_updates(self, operation: Operation) -> AsyncIterator[StatusUpdate]:
        reply_index = 0
        while True:
            update = decode_update(await self._wait_for_reply(operation, reply_index))
            yield update
            if update.is_final:
                return
            reply_index += 1
