"""The blocking client."""

from collections.abc import Iterable, Iterator
from typing import Self

from coflow._base import BaseClient, Buffer, Flows, Path, start_connect
from coflow._native import Operation, Spec
from coflow._values import (
    ReadResult,
    StatusUpdate,
    decode_read_result,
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


class Client(BaseClient):
    """A thread-safe connection to the local daemon. It reconnects after a daemon restart."""

    def __init__(self, socket_path: Path | None = None, *, reconnect_timeout: float = 30) -> None:
        """The default `socket_path` is $COFLOW_SOCKET, or else /run/coflow/coflowd.sock.

        While the daemon is unreachable, a request fails `reconnect_timeout` seconds after the
        disconnection, or after its coflow's deadline if it waits for the outcome.
        """
        super().__init__(wait_for_reply(start_connect(socket_path, reconnect_timeout)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def list_hosts(self) -> dict[str, int]:
        """Returns the id of each host of the cluster, by name."""
        return dict(wait_for_reply(self._connection.list_hosts()))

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
        self, spec: Spec, flow_id: int, path: Path, receiver: int | None = None
    ) -> SendHandle:
        """Starts one flow from a file, which must not change until the receiver releases it."""
        return SendHandle(self._start_send_file(spec, flow_id, path, receiver), self)

    def watch(self, spec: Spec) -> Iterator[StatusUpdate]:
        """Yields each change, up to the final one."""
        return self._iterate_updates(self._connection.watch(spec))

    def wait(self, spec: Spec) -> StatusUpdate:
        """Returns the final update."""
        *_, final_update = self.watch(spec)
        return final_update

    def read(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> ReadResult:
        """Waits for the outcome, then returns this host's flows; all of them by default."""
        operation = self._connection.read(spec, encode_flow_ids(flow_ids))
        return decode_read_result(wait_for_reply(operation))

    def release(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """Durably frees this host's flows and the senders' copies; all of them by default."""
        wait_for_reply(self._start_release(spec, flow_ids, force_sync=True))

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
