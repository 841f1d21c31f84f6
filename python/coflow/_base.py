"""What the blocking client and the asyncio client share: everything that does not wait."""

import os
import weakref
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

from coflow import _native
from coflow._errors import InvalidArgumentError
from coflow._native import GatherOptions, Operation, RequestQueue, Spec, StartedGather
from coflow._serving import Request
from coflow._values import (
    Buffer,
    ExpectedFlow,
    check_integer,
    encode_age,
    encode_flow,
    encode_flow_ids,
    encode_host,
    encode_timeout,
)

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]
Flows = Iterable[ExpectedFlow | int]
GatherType = TypeVar("GatherType")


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


def start_embedded_node(
    cluster_file: Path, host: str | int, data_directory: Path | None, socket_path: Path | None
) -> Operation:
    return _native.start_embedded(
        _encode_path("cluster_file", cluster_file),
        str(host),
        _encode_path("data_directory", data_directory or ""),
        _encode_path("socket_path", socket_path or ""),
    )


class BaseClient(Generic[GatherType]):
    _gather_class: Callable[[StartedGather, Any], GatherType]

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

    def gather(
        self,
        service: str,
        shards: Iterable[int | Iterable[int]],
        request: Buffer = b"",
        *,
        timeout: float | None = None,
        shard_requests: Iterable[Buffer] = (),
        min_reply_count: int = 0,
        parent: Request | None = None,
        service_owner_uid: int | None = None,
        weight: int = 1,
        coflow_id: int = 0,
        zero_copy: bool = False,
    ) -> GatherType:
        """Sends `request` to `service` on each shard, and returns the gather without a wait.

        A shard is a host id, or the ids of its replicas. `shard_requests` gives each shard its own
        request instead. `timeout` is in seconds. A gather with a `parent` needs none: it gets most
        of the time that the parent has left, and is cancelled with it. A nonzero `min_reply_count`
        stops the gather after that many replies.

        With `zero_copy`, payloads are read-only memoryviews. Set it for replies of megabytes, whose
        copy adds about a third to the gather's time (journal/python-binding.md). It is off because
        many functions, such as `json.loads`, accept only bytes.
        """
        if timeout is None and parent is None:
            raise InvalidArgumentError("a gather needs a timeout or a parent, got neither")
        if service_owner_uid is not None:
            service_owner_uid = check_integer("service_owner_uid", service_owner_uid, 2**32)
        options = GatherOptions(
            service,
            shards,
            request,
            shard_requests,
            0 if timeout is None else encode_timeout("timeout", timeout),
            check_integer("min_reply_count", min_reply_count, 2**32),
            None if parent is None else parent._native,
            service_owner_uid,
            check_integer("weight", weight, 2**32),
            check_integer("coflow_id", coflow_id),
        )
        return self._gather_class(self._connection.gather(options, not zero_copy), self)

    def create_spec(
        self,
        coflow_id: int,
        flows: Flows,
        *,
        timeout: float,
        weight: int = 1,
        finish_late: bool = False,
        has_fixed_senders: bool = False,
        retention: float = 0,
        recomputable: bool = False,
    ) -> Spec:
        """Starts `timeout`, in seconds. An int in `flows` is the id of a flow to this host.

        With `finish_late` a missed coflow keeps transferring; its status stays missed.
        With `recomputable` nothing is synced, copied or replicated, so a restart of a node can lose
        the coflow's status and flows.
        With a `retention`, each receiver releases its flows that many seconds after the coflow has
        ended. `has_fixed_senders` has no effect.
        """
        return self._connection.create_spec(
            check_integer("coflow_id", coflow_id),
            encode_timeout("timeout", timeout),
            check_integer("weight", weight, 2**32),
            finish_late,
            has_fixed_senders,
            encode_age("retention", retention),
            list(map(encode_flow, flows)),
            recomputable,
        )

    def release_lazily(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """`release` without a wait or a forced sync. An error is not reported."""
        self._start_release(spec, flow_ids, force_sync=False)

    def _start_serve(
        self, service: str, queue: RequestQueue, allowed_uids: Iterable[int], allow_all_users: bool
    ) -> Operation:
        uids = [check_integer("an element of allowed_uids", uid, 2**32) for uid in allowed_uids]
        return self._connection.serve(service, queue, uids, allow_all_users)

    def _start_release(
        self, spec: Spec, flow_ids: Iterable[int] | None, force_sync: bool
    ) -> Operation:
        return self._connection.release(spec, encode_flow_ids(flow_ids), force_sync)

    def _start_move(self, spec: Spec, from_host: int, to_host: int) -> Operation:
        return self._connection.move_receiver(
            spec, encode_host("from_host", from_host), encode_host("to_host", to_host)
        )

    def _start_find(
        self,
        coflow_id: int | None,
        owner_uid: int | None,
        min_age: float | None,
        running_only: bool = False,
        should_release: bool = False,
    ) -> Operation:
        return self._connection.find_coflows(
            None if coflow_id is None else check_integer("coflow_id", coflow_id),
            None if owner_uid is None else check_integer("owner_uid", owner_uid, 2**32),
            None if min_age is None else encode_age("min_age", min_age),
            running_only,
            should_release,
        )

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
        self,
        spec: Spec,
        flow_id: int,
        path: Path,
        receiver: int | None,
        offset: int,
        size: int | None,
    ) -> Operation:
        if size is None and offset != 0:
            raise InvalidArgumentError(f"offset needs a size, got offset {offset} and size None")
        return self._connection.send_file(
            spec,
            check_integer("flow_id", flow_id),
            _encode_path("path", path),
            encode_host("receiver", receiver),
            None
            if size is None
            else (check_integer("offset", offset), check_integer("size", size)),
        )
