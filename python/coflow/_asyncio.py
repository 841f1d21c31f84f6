"""The asyncio client."""

from collections.abc import AsyncIterator, Generator, Iterable
from typing import Any, Self

from coflow._base import BaseClient, Flows, Path, start_connect, start_embedded_node
from coflow._gather import AsyncGather
from coflow._native import Connection, Operation, RequestQueue, Spec
from coflow._serving import Handler, LoopService
from coflow._values import (
    Buffer,
    CoflowReport,
    ReadResult,
    StatusUpdate,
    decode_read_result,
    decode_reports,
    decode_update,
    encode_flow_ids,
)
from coflow._waiting import LoopWaiter


class AsyncSendHandle:
    """A flow that has been started. Awaiting it is `SendHandle.wait`."""

    __slots__ = ("_operation", "_client")

    def __init__(self, operation: Operation, client: "AsyncClient") -> None:
        self._operation = operation
        self._client = client

    def is_done(self) -> bool:
        """Returns True if the result has arrived."""
        return self._operation.has_reply(0)

    def __await__(self) -> Generator[Any, None, None]:
        yield from self._client._wait_for_reply(self._operation).__await__()


class AsyncClient(BaseClient[AsyncGather]):
    """`Client` for one event loop. Cancelling a task ends its wait, but not its request."""

    _gather_class = AsyncGather

    def __init__(self, connection: Connection, waiter: LoopWaiter) -> None:
        """Internal; use `connect`."""
        super().__init__(connection)
        self._wait_for_reply = waiter.wait_for_reply
        self._services: dict[str, LoopService] = {}

    @classmethod
    async def connect(
        cls, socket_path: Path | None = None, *, reconnect_timeout: float = 30
    ) -> Self:
        """See `Client.__init__`."""
        waiter = LoopWaiter()
        return cls(
            await waiter.wait_for_reply(start_connect(socket_path, reconnect_timeout)), waiter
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
        operation = start_embedded_node(cluster_file, host, data_directory, socket_path)
        return cls(await waiter.wait_for_reply(operation), waiter)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    async def list_hosts(self) -> dict[str, int]:
        """See `Client.list_hosts`."""
        return dict(await self._wait_for_reply(self._connection.list_hosts()))

    async def serve(
        self,
        service: str,
        handler: Handler,
        *,
        allowed_uids: Iterable[int] = (),
        allow_all_users: bool = False,
    ) -> None:
        """See `Client.serve`. `handler` runs in the event loop, so it must not block.

        A coroutine function runs as one task for each request, which is cancelled with the request.
        """
        queue = RequestQueue()
        operation = self._start_serve(service, queue, allowed_uids, allow_all_users)
        tasks = LoopService(service, queue, handler, self)
        await self._wait_for_reply(operation)
        self._services[service] = tasks

    async def stop_serving(self, service: str) -> None:
        """See `Client.stop_serving`."""
        self._connection.stop_serving(service)
        if tasks := self._services.pop(service, None):
            await tasks.wait_for_handlers()

    async def open(self, spec: Spec, flows: Flows) -> None:
        """See `Client.open`."""
        await self._wait_for_reply(self._start_open(spec, flows))

    def open_and_watch(self, spec: Spec, flows: Flows) -> AsyncIterator[StatusUpdate]:
        """See `Client.open_and_watch`."""
        return self._iterate_updates(self._start_open_and_watch(spec, flows))

    def send(
        self, spec: Spec, flow_id: int, data: Buffer, receiver: int | None = None
    ) -> AsyncSendHandle:
        """See `Client.send`. The flow starts at once, before the handle is awaited."""
        return AsyncSendHandle(self._start_send(spec, flow_id, data, receiver), self)

    def send_file(
        self,
        spec: Spec,
        flow_id: int,
        path: Path,
        receiver: int | None = None,
        *,
        offset: int = 0,
        size: int | None = None,
    ) -> AsyncSendHandle:
        """See `Client.send_file`. The flow starts at once, before the handle is awaited."""
        return AsyncSendHandle(
            self._start_send_file(spec, flow_id, path, receiver, offset, size), self
        )

    def watch(self, spec: Spec) -> AsyncIterator[StatusUpdate]:
        """See `Client.watch`."""
        return self._iterate_updates(self._connection.watch(spec))

    async def wait(self, spec: Spec) -> StatusUpdate:
        """See `Client.wait`."""
        return [update async for update in self.watch(spec)][-1]

    async def read(
        self,
        spec: Spec,
        flow_ids: Iterable[int] | None = None,
        *,
        allow_unknown_status: bool = False,
    ) -> ReadResult:
        """See `Client.read`."""
        operation = self._connection.read(spec, encode_flow_ids(flow_ids), allow_unknown_status)
        return decode_read_result(await self._wait_for_reply(operation))

    async def release(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """See `Client.release`."""
        await self._wait_for_reply(self._start_release(spec, flow_ids, force_sync=True))

    async def find_coflows(
        self,
        *,
        coflow_id: int | None = None,
        owner_uid: int | None = None,
        min_age: float | None = None,
        running_only: bool = False,
    ) -> list[CoflowReport]:
        """See `Client.find_coflows`."""
        operation = self._start_find(coflow_id, owner_uid, min_age, running_only)
        return decode_reports(await self._wait_for_reply(operation))

    async def release_coflows(
        self, *, min_age: float, coflow_id: int | None = None, owner_uid: int | None = None
    ) -> list[CoflowReport]:
        """See `Client.release_coflows`."""
        operation = self._start_find(coflow_id, owner_uid, min_age, should_release=True)
        return decode_reports(await self._wait_for_reply(operation))

    async def move_receiver(self, spec: Spec, from_host: int, to_host: int) -> None:
        """See `Client.move_receiver`."""
        await self._wait_for_reply(self._start_move(spec, from_host, to_host))

    async def cancel(self, spec: Spec) -> StatusUpdate:
        """See `Client.cancel`."""
        return decode_update(await self._wait_for_reply(self._connection.cancel(spec)))

    async def get_status(self, spec: Spec) -> StatusUpdate:
        """See `Client.get_status`."""
        return decode_update(await self._wait_for_reply(self._connection.get_status(spec)))

    async def _iterate_updates(self, operation: Operation) -> AsyncIterator[StatusUpdate]:
        reply_index = 0
        while True:
            update = decode_update(await self._wait_for_reply(operation, reply_index))
            yield update
            if update.is_final:
                return
            reply_index += 1
