"""The blocking client."""

from collections.abc import Iterable, Iterator
from typing import Self

from coflow._base import BaseClient, Flows, Path, start_connect, start_embedded_node
from coflow._errors import InvalidArgumentError
from coflow._gather import Gather
from coflow._native import Connection, Operation, RequestQueue, Spec
from coflow._serving import MAX_THREAD_COUNT, Handler, ThreadService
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
from coflow._waiting import wait_for_reply


class SendHandle:
    """A flow that has been started. Dropping the handle does not stop the flow."""

    __slots__ = ("_operation", "_client")

    def __init__(self, operation: Operation, client: "Client") -> None:
        self._operation = operation
        self._client = client  # Prevents its garbage collection, which would close it.

    def is_done(self) -> bool:
        """Returns True if `wait` would not block."""
        return self._operation.has_reply(0)

    def wait(self, timeout: float | None = None) -> None:
        """Returns if the coflow is complete, or finished late, with exactly these bytes.

        Raises a CoflowError otherwise, or TimeoutError after `timeout` seconds.
        """
        wait_for_reply(self._operation, timeout=timeout)


class Client(BaseClient[Gather]):
    """A thread-safe connection to the local daemon. It reconnects after a daemon restart."""

    _gather_class = Gather

    def __init__(self, socket_path: Path | None = None, *, reconnect_timeout: float = 30) -> None:
        """The default `socket_path` is $COFLOW_SOCKET, or else /run/coflow/coflowd.sock.

        While the daemon is unreachable, a request fails `reconnect_timeout` seconds after the
        disconnection, or after its coflow's deadline if it waits for the outcome.
        """
        self._initialize(wait_for_reply(start_connect(socket_path, reconnect_timeout)))

    @classmethod
    def start_embedded(
        cls,
        cluster_file: Path,
        host: str | int,
        *,
        data_directory: Path | None = None,
        socket_path: Path | None = None,
    ) -> Self:
        """Runs the node of `host` inside this process, in place of coflowd, until `close`.

        Only stored coflows need a `data_directory`. With a `socket_path`, the node also serves the
        host's other jobs and the `coflow` command.
        """
        operation = start_embedded_node(cluster_file, host, data_directory, socket_path)
        client = cls.__new__(cls)
        client._initialize(wait_for_reply(operation))
        return client

    def _initialize(self, connection: Connection) -> None:
        super().__init__(connection)
        self._services: dict[str, ThreadService] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def list_hosts(self) -> dict[str, int]:
        """Returns the id of each host of the cluster, by name."""
        return dict(wait_for_reply(self._connection.list_hosts()))

    def serve(
        self,
        service: str,
        handler: Handler,
        *,
        thread_count: int = 1,
        allowed_uids: Iterable[int] = (),
        allow_all_users: bool = False,
    ) -> None:
        """Registers `service`, and calls `handler` for each request on background threads.

        The handler returns the reply's bytes, or raises the shard's error. To answer later, it
        keeps the request and returns None. Besides this user and root, only `allowed_uids` may call
        the service, unless `allow_all_users` is set.
        """
        if not 1 <= thread_count <= MAX_THREAD_COUNT:
            raise InvalidArgumentError(
                f"thread_count must be 1 to {MAX_THREAD_COUNT}, got {thread_count}"
            )
        queue = RequestQueue()
        operation = self._start_serve(service, queue, allowed_uids, allow_all_users)
        threads = ThreadService(service, queue, handler, thread_count, self)
        wait_for_reply(operation)  # A failure closes the queue, which ends the threads.
        self._services[service] = threads

    def stop_serving(self, service: str) -> None:
        """Unregisters `service`, cancels its requests and waits for its running handlers."""
        self._connection.stop_serving(service)
        if threads := self._services.pop(service, None):
            threads.wait_for_handlers()

    def open(self, spec: Spec, flows: Flows) -> None:
        """Opens the coflow on the host that created `spec`, with the same `flows`."""
        wait_for_reply(self._start_open(spec, flows))

    def open_and_watch(self, spec: Spec, flows: Flows) -> Iterator[StatusUpdate]:
        """`open` and `watch` in one request, without a wait. The iterator raises any error."""
        return self._iterate_updates(self._start_open_and_watch(spec, flows))

    def send(
        self, spec: Spec, flow_id: int, data: Buffer, receiver: int | None = None
    ) -> SendHandle:
        """Starts one flow, to the lead by default. `data` must not change until the result."""
        return SendHandle(self._start_send(spec, flow_id, data, receiver), self)

    def send_file(
        self,
        spec: Spec,
        flow_id: int,
        path: Path,
        receiver: int | None = None,
        *,
        offset: int = 0,
        size: int | None = None,
    ) -> SendHandle:
        """Starts one flow from a file, which must not change until the receiver releases it.

        With a `size`, the flow is only that many bytes, from `offset`.
        """
        return SendHandle(self._start_send_file(spec, flow_id, path, receiver, offset, size), self)

    def watch(self, spec: Spec) -> Iterator[StatusUpdate]:
        """Yields each change, up to the final one."""
        return self._iterate_updates(self._connection.watch(spec))

    def wait(self, spec: Spec) -> StatusUpdate:
        """Returns the final update."""
        *_, final_update = self.watch(spec)
        return final_update

    def read(
        self,
        spec: Spec,
        flow_ids: Iterable[int] | None = None,
        *,
        allow_unknown_status: bool = False,
    ) -> ReadResult:
        """Waits for the outcome, then returns this host's flows; all of them by default.

        If the status cannot be established, it raises OutcomeUnknownError, or with
        `allow_unknown_status` returns what this host has verified, which may be only a part.
        """
        operation = self._connection.read(spec, encode_flow_ids(flow_ids), allow_unknown_status)
        return decode_read_result(wait_for_reply(operation))

    def release(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """Durably frees this host's flows and the senders' copies; all of them by default."""
        wait_for_reply(self._start_release(spec, flow_ids, force_sync=True))

    def find_coflows(
        self,
        *,
        coflow_id: int | None = None,
        owner_uid: int | None = None,
        min_age: float | None = None,
        running_only: bool = False,
    ) -> list[CoflowReport]:
        """Lists the caller's stored coflows (root: everyone's) on this host that match."""
        operation = self._start_find(coflow_id, owner_uid, min_age, running_only)
        return decode_reports(wait_for_reply(operation))

    def release_coflows(
        self, *, min_age: float, coflow_id: int | None = None, owner_uid: int | None = None
    ) -> list[CoflowReport]:
        """Releases this host's flows of the ended coflows that match, and lists those coflows."""
        operation = self._start_find(coflow_id, owner_uid, min_age, should_release=True)
        return decode_reports(wait_for_reply(operation))

    def move_receiver(self, spec: Spec, from_host: int, to_host: int) -> None:
        """At the lead: gives the flows of `from_host` to `to_host`. Then send them again."""
        wait_for_reply(self._start_move(spec, from_host, to_host))

    def cancel(self, spec: Spec) -> StatusUpdate:
        """Asks the lead to end the coflow. The returned status can be complete."""
        return decode_update(wait_for_reply(self._connection.cancel(spec)))

    def get_status(self, spec: Spec) -> StatusUpdate:
        """Returns the current status."""
        return decode_update(wait_for_reply(self._connection.get_status(spec)))

    def _iterate_updates(self, operation: Operation) -> Iterator[StatusUpdate]:
        reply_index = 0
        while True:
            update = decode_update(wait_for_reply(operation, reply_index))
            yield update
            if update.is_final:
                return
            reply_index += 1
