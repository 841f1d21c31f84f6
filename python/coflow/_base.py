"""What the blocking client and the asyncio client share: everything that does not wait.

A request that has one result is defined here once, as a method that starts it and returns a
`PendingResult`. Each client derives its public method from that one, with the same parameters and
docstring.
"""

import abc
import contextlib
import functools
import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Generic, NamedTuple, ParamSpec, TypeVar

from coflow import _native
from coflow._errors import InvalidArgumentError
from coflow._native import GatherOptions, Operation, RequestQueue, Spec, StartedGather
from coflow._serving import Request, Service
from coflow._values import (
    Buffer,
    CoflowReport,
    ExpectedFlow,
    Metadata,
    ReadResult,
    StatusUpdate,
    check_integer,
    decode_read_result,
    decode_reports,
    decode_update,
    encode_age,
    encode_flow,
    encode_flow_ids,
    encode_host,
    encode_metadata,
    encode_timeout,
)

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]
Flows = Iterable[ExpectedFlow | int]
GatherType = TypeVar("GatherType")
SendHandleType = TypeVar("SendHandleType")
UpdateIteratorType = TypeVar("UpdateIteratorType")
ServiceType = TypeVar("ServiceType", bound=Service)
MethodType = TypeVar("MethodType", bound=Callable[..., Any])
ResultType = TypeVar("ResultType")
Parameters = ParamSpec("Parameters")


class PendingResult(NamedTuple, Generic[ResultType]):
    """A started request, and the conversion of its reply."""

    operation: Operation
    decode: Callable[[Any], ResultType]


StartMethod = Callable[Parameters, PendingResult[ResultType]]


def describe_method(method: MethodType, start: Callable[..., Any]) -> MethodType:
    """Gives `method` the parameters and docstring of `start`, and its name without the prefix."""
    functools.update_wrapper(method, start, assigned=("__doc__",))
    method.__name__ = method.__qualname__ = start.__name__.removeprefix("_start_")
    return method


def _decode_none(reply: None) -> None:
    return reply


class BaseSendHandle:
    __slots__ = ("_operation", "_client")

    def __init__(self, operation: Operation, client: Any) -> None:
        self._operation = operation
        self._client = client  # Also prevents its garbage collection, which would close it.

    def is_done(self) -> bool:
        """Returns True if the result has arrived."""
        return self._operation.has_reply(0)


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


def start_joiner_node(
    seeds: str,
    key_file: Path | None,
    labels_and_addresses: tuple[str, str, str, str, str],
    link_mbps: float,
    metrics_address: str,
    socket_path: Path | None,
) -> Operation:
    return _native.join_cluster(
        seeds,
        _encode_path("key_file", key_file or ""),
        *labels_and_addresses,
        link_mbps,
        metrics_address,
        _encode_path("socket_path", socket_path or ""),
    )


class BaseClient(abc.ABC, Generic[GatherType, SendHandleType, UpdateIteratorType, ServiceType]):
    _gather_class: Callable[[StartedGather, Any], GatherType]
    _send_handle_class: Callable[[Operation, Any], SendHandleType]

    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection
        self._services: list[ServiceType] = []
        # Also runs when the client is garbage collected, and at interpreter exit.
        self._finalizer = weakref.finalize(self, connection.close)
        self._process_id = os.getpid()

    @property
    def host_id(self) -> int:
        """The id of the local host."""
        return self._connection.get_host_id()

    def gather(
        self,
        service: str,
        shards: Iterable[int | Iterable[int]] = (),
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
        expected_handler_time: float = 0,
        required_reply_count: int = 0,
        metadata: Metadata = (),
        shard_ids: Iterable[int] = (),
        version: str | None = None,
        preferred_hosts: Iterable[int] = (),
    ) -> GatherType:
        """Sends `request` to `service` on each shard, and returns the gather without a wait.

        The node finds the replicas of `shard_ids`, and asks those on `preferred_hosts` first. All
        have one `version`, which the node chooses unless it is given. Alternatively, `shards` lists
        each shard as a host id, or as the ids of its replicas.

        `shard_requests` gives each shard its own request. `timeout` is in seconds. A gather with a
        `parent` needs none: it gets most of the time that the parent has left, and is cancelled
        with it. A nonzero `min_reply_count` stops the gather after that many replies.

        `expected_handler_time`, in seconds, helps overloaded shards to choose what to demote. With
        a `required_reply_count`, the gather is worth running while that many shards can answer.
        Handlers get `metadata`, which a nested gather inherits.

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
            encode_age("expected_handler_time", expected_handler_time),
            check_integer("required_reply_count", required_reply_count, 2**32),
            encode_metadata(metadata) if metadata else [],
            shard_ids,
            version,
            preferred_hosts,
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
        retention: float = 0,
        recomputable: bool = False,
    ) -> Spec:
        """Starts `timeout`, in seconds. An int in `flows` is the id of a flow to this host.

        With `finish_late` a missed coflow keeps transferring; its status stays missed.
        With `recomputable` nothing is synced, copied or replicated, so a restart of a node can lose
        the coflow's status and flows.
        With a `retention`, each receiver releases its flows that many seconds after the coflow has
        ended.
        """
        return self._connection.create_spec(
            check_integer("coflow_id", coflow_id),
            encode_timeout("timeout", timeout),
            check_integer("weight", weight, 2**32),
            finish_late,
            encode_age("retention", retention),
            list(map(encode_flow, flows)),
            recomputable,
        )

    def open_and_watch(self, spec: Spec, flows: Flows) -> UpdateIteratorType:
        """`open` and `watch` in one request, without a wait. The iterator raises any error."""
        operation = self._connection.open_and_watch(spec, list(map(encode_flow, flows)))
        return self._iterate_updates(operation)

    def watch(self, spec: Spec) -> UpdateIteratorType:
        """Yields each change, up to the final one."""
        return self._iterate_updates(self._connection.watch(spec))

    def send(
        self, spec: Spec, flow_id: int, data: Buffer, receiver: int | None = None
    ) -> SendHandleType:
        """Starts one flow, to the lead by default. `data` must not change until the result."""
        operation = self._connection.send_buffer(
            spec, check_integer("flow_id", flow_id), data, encode_host("receiver", receiver)
        )
        return self._send_handle_class(operation, self)

    def send_file(
        self,
        spec: Spec,
        flow_id: int,
        path: Path,
        receiver: int | None = None,
        *,
        offset: int = 0,
        size: int | None = None,
    ) -> SendHandleType:
        """Starts one flow from a file, which must not change until the result.

        With a `size`, the flow is only that many bytes, from `offset`.
        """
        if size is None and offset != 0:
            raise InvalidArgumentError(f"offset needs a size, got offset {offset} and size None")
        operation = self._connection.send_file(
            spec,
            check_integer("flow_id", flow_id),
            _encode_path("path", path),
            encode_host("receiver", receiver),
            None
            if size is None
            else (check_integer("offset", offset), check_integer("size", size)),
        )
        return self._send_handle_class(operation, self)

    def release_lazily(self, spec: Spec, flow_ids: Iterable[int] | None = None) -> None:
        """`release` without a wait or a forced sync. An error is not reported."""
        self._connection.release(spec, encode_flow_ids(flow_ids), False)

    @abc.abstractmethod
    def _iterate_updates(self, operation: Operation) -> UpdateIteratorType:
        """Yields the updates of `operation`, up to the final one."""

    @contextlib.contextmanager
    def _start_serve(
        self,
        create_service: Callable[[RequestQueue], ServiceType],
        service: str,
        allowed_uids: Iterable[int],
        allow_all_users: bool,
        thread_count: int,
        concurrency: int,
        shard_ids: Iterable[int],
        version: str | None,
        weight: int,
    ) -> Iterator[tuple[ServiceType, Operation]]:
        """Yields the service and its registration, which an exception in the block withdraws.

        The first requests can precede the registration's result, which waits for the last host. So
        a stop must find the service from the start.
        """
        queue, registered = self._connection.serve(
            service,
            [check_integer("an element of allowed_uids", uid, 2**32) for uid in allowed_uids],
            allow_all_users,
            check_integer("thread_count", thread_count, 2**32),
            check_integer("concurrency", concurrency, 2**32),
            shard_ids,
            "" if version is None else version,
            check_integer("weight", weight, 2**32),
        )
        try:
            created = create_service(queue)
        except BaseException:
            queue.drain(0)
            raise
        self._remove_drained_services()
        self._services.append(created)
        try:
            yield created, registered
        except BaseException:
            if not created.is_draining():  # The failure must not shorten a stop that caused it.
                created.start_drain(0)
            raise

    def _start_update_service(
        self,
        service: str,
        *,
        shard_ids: Iterable[int] | None = None,
        version: str | None = None,
        weight: int | None = None,
        current_version: str | None = None,
    ) -> PendingResult[None]:
        """Changes the given values of this client's registration for `service`.

        It returns once other hosts know the change, and the requests for the shards or the version
        that it removes are answered. `current_version` selects one of several registrations.
        """
        if weight is not None:
            weight = check_integer("weight", weight, 2**32)
        arguments = service, shard_ids, version, weight, current_version
        return PendingResult(self._connection.update_service(*arguments), _decode_none)

    def _start_drain(
        self, name: str | None, timeout: float, version: str | None = None
    ) -> list[tuple[ServiceType, Operation]]:
        """Retires the services with `name` and `version`. Returns those that can be awaited."""
        if self._process_id != os.getpid():  # They belong to the parent.
            return []
        self._remove_drained_services()
        services = [
            service
            for service in self._services[:]
            if name in (None, service.name) and version in (None, service.get_version())
        ]
        drains = [(service, service.start_drain(timeout)) for service in services]
        return [] if any(service.is_in_handler() for service in services) else drains

    def _remove_drained_services(self) -> None:
        """A service that is still draining stays, so that `close` waits for its answers too."""
        for service in self._services[:]:
            if service.is_drained():
                with contextlib.suppress(ValueError):  # Another thread has removed it.
                    self._services.remove(service)

    def _start_list_hosts(self) -> PendingResult[dict[str, int]]:
        """Returns the id of each host of the cluster, by name."""
        return PendingResult(self._connection.list_hosts(), dict)

    def _start_open(self, spec: Spec, flows: Flows) -> PendingResult[None]:
        """Opens the coflow on the host that created `spec`, with the same `flows`."""
        operation = self._connection.open(spec, list(map(encode_flow, flows)))
        return PendingResult(operation, _decode_none)

    def _start_read(
        self,
        spec: Spec,
        flow_ids: Iterable[int] | None = None,
        *,
        allow_unknown_status: bool = False,
        use_readers: bool = False,
    ) -> PendingResult[ReadResult]:
        """Waits for the outcome, then returns this host's flows; all of them by default.

        If the status cannot be established, it raises OutcomeUnknownError, or with
        `allow_unknown_status` returns what this host has verified, which may be only a part.
        With `use_readers` the result has `readers` instead of `flows`. Flows above 1 MiB then stay
        in the node's files, so they can exceed the job's memory.
        """
        operation = self._connection.read(
            spec, encode_flow_ids(flow_ids), allow_unknown_status, use_readers
        )
        return PendingResult(operation, decode_read_result)

    def _start_release(
        self, spec: Spec, flow_ids: Iterable[int] | None = None
    ) -> PendingResult[None]:
        """Durably frees this host's flows and the senders' copies; all of them by default."""
        operation = self._connection.release(spec, encode_flow_ids(flow_ids), True)
        return PendingResult(operation, _decode_none)

    def _start_find_coflows(
        self,
        *,
        coflow_id: int | None = None,
        owner_uid: int | None = None,
        min_age: float | None = None,
        running_only: bool = False,
    ) -> PendingResult[list[CoflowReport]]:
        """Lists the caller's stored coflows (root: everyone's) on this host that match."""
        return self._start_search(coflow_id, owner_uid, min_age, running_only, False)

    def _start_release_coflows(
        self, *, min_age: float, coflow_id: int | None = None, owner_uid: int | None = None
    ) -> PendingResult[list[CoflowReport]]:
        """Releases this host's flows of the ended coflows that match, and lists those coflows."""
        return self._start_search(coflow_id, owner_uid, min_age, False, True)

    def _start_search(
        self,
        coflow_id: int | None,
        owner_uid: int | None,
        min_age: float | None,
        running_only: bool,
        should_release: bool,
    ) -> PendingResult[list[CoflowReport]]:
        operation = self._connection.find_coflows(
            None if coflow_id is None else check_integer("coflow_id", coflow_id),
            None if owner_uid is None else check_integer("owner_uid", owner_uid, 2**32),
            None if min_age is None else encode_age("min_age", min_age),
            running_only,
            should_release,
        )
        return PendingResult(operation, decode_reports)

    def _start_move_receiver(self, spec: Spec, from_host: int, to_host: int) -> PendingResult[None]:
        """At the lead: gives the flows of `from_host` to `to_host`. Then send them again."""
        operation = self._connection.move_receiver(
            spec, encode_host("from_host", from_host), encode_host("to_host", to_host)
        )
        return PendingResult(operation, _decode_none)

    def _start_cancel(self, spec: Spec) -> PendingResult[StatusUpdate]:
        """Asks the lead to end the coflow. The returned status can be complete."""
        return PendingResult(self._connection.cancel(spec), decode_update)

    def _start_get_status(self, spec: Spec) -> PendingResult[StatusUpdate]:
        """Returns the current status."""
        return PendingResult(self._connection.get_status(spec), decode_update)
