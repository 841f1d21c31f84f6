"""What the blocking client and the asyncio client share: everything that does not wait."""

import os
import weakref
from collections.abc import Iterable
from typing import Any

from coflow import _native
from coflow._errors import InvalidArgumentError
from coflow._native import Operation, Spec
from coflow._values import ExpectedFlow, check_integer, encode_flow, encode_flow_ids, encode_host, encode_timeout

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]
Flows = Iterable[ExpectedFlow | int]
# Any C-contiguous object with the buffer protocol; Python 3.11 has no static type for it.
Buffer = Any


def _encode_path(name: str, path: Path) -> bytes:
    encoded = os.fsencode(path)
    if b"\0" in encoded:
        raise InvalidArgumentError(f"{name} must not contain a NUL character, got {path!r}")
    return encoded


def start_connect(socket_path: Path | None, reconnect_timeout: float) -> Operation:
    return _native.connect(
        _encode_path("socket_path", socket_path or ""),
        encode_timeout("reconnect_timeout", reconnect_timeout),
    )


class BaseClient:
    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection
        # Also runs when the client is garbage collected, and at interpreter exit.
        self._finalizer = weakref.finalize(self, connection.close)

    def close(self) -> None:
        """Fails unfinished requests with UnavailableError. Flows that the daemon holds go on."""
        self._finalizer()

    @property
    def host_id(self) -> int:
        """The id of the local host."""
        return self._connection.get_host_id()

    def create_spec(
        self,
        coflow_id: int,
        flows: Flows,
        *,
        timeout: float,
        weight: int = 1,
        finish_late: bool = False,
        has_fixed_senders: bool = False,
    ) -> Spec:
        """Starts `timeout`, in seconds. An int in `flows` is the id of a flow to this host.

        With `finish_late` a missed coflow keeps transferring; its status stays missed.
        `has_fixed_senders` promises that each flow is sent from its listed sender.
        """
        return self._connection.create_spec(
            check_integer("coflow_id", coflow_id),
            encode_timeout("timeout", timeout),
            check_integer("weight", weight, 2**32),
            finish_late,
            has_fixed_senders,
            list(map(encode_flow, flows)),
        )

    def release_lazily(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """`release` without a wait or a forced sync. An error is not reported."""
        self._start_release(spec, flow_ids, force_sync=False)

    def _start_release(
        self, spec: Spec, flow_ids: Iterable[int] | None, force_sync: bool
    ) -> Operation:
        return self._connection.release(spec, encode_flow_ids(flow_ids), force_sync)

    def _start_open(self, spec: Spec, flows: Flows) -> Operation:
        return self._connection.open(spec, list(map(encode_flow, flows)))

    def _start_open_and_watch(self, spec: Spec, flows: Flows) -> Operation:
        return self._connection.open_and_watch(spec, list(map(encode_flow, flows)))

    def _start_send(
        self, spec: Spec, flow_id: int, data: Buffer, receiver: int | None
    ) -> Operation:
        return self._connection.send_buffer(
            spec, check_integer("flow_id", flow_id), data, encode_host("receiver", receiver)
        )

    def _start_send_file(
        self, spec: Spec, flow_id: int, path: Path, receiver: int | None
    ) -> Operation:
        return self._connection.send_file(
            spec,
            check_integer("flow_id", flow_id),
            _encode_path("path", path),
            encode_host("receiver", receiver),
        )
