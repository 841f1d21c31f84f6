"""The blocking client."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, Self

from coflow import _base
from coflow._base import BaseClient, BaseSendHandle, Parameters, Path, ResultType, StartMethod
from coflow._gather import Gather
from coflow._native import DEFAULT_DRAIN_TIMEOUT, DEFAULT_VERSION_WEIGHT, Operation, Spec
from coflow._serving import Handler, ThreadService
from coflow._values import StatusUpdate, decode_update
from coflow._waiting import wait_for_reply


def _make_blocking(start: StartMethod[Parameters, ResultType]) -> Callable[Parameters, ResultType]:
    def wait_for_result(*arguments: Any, **options: Any) -> ResultType:
        operation, decode = start(*arguments, **options)
        try:
            reply = wait_for_reply(operation)
        except BaseException:  # Such as that of a signal handler.
            operation.abandon()
            raise
        return decode(reply)

    return _base.describe_method(wait_for_result, start)


class SendHandle(BaseSendHandle):
    """A flow that has been started. Dropping the handle does not stop the flow."""

    __slots__ = ()

    def wait(self, timeout: float | None = None) -> None:
        """Returns if the coflow is complete, or finished late, with exactly these bytes.

        Raises a CoflowError otherwise, or TimeoutError after `timeout` seconds.
        """
        wait_for_reply(self._operation, timeout=timeout)


class Client(BaseClient[Gather, SendHandle, Iterator[StatusUpdate], ThreadService]):
    """A thread-safe connection to the local daemon. It reconnects after a daemon restart."""

    _gather_class = Gather
    _send_handle_class = SendHandle

    def __init__(self, socket_path: Path | None = None, *, reconnect_timeout: float = 30) -> None:
        """The default `socket_path` is $COFLOW_SOCKET, or else /run/coflow/coflowd.sock.

        While the daemon is unreachable, a request fails `reconnect_timeout` seconds after the
        disconnection, or after its coflow's deadline if it waits for the outcome.
        """
        super().__init__(wait_for_reply(_base.start_connect(socket_path, reconnect_timeout)))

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
        operation = _base.start_embedded_node(cluster_file, host, data_directory, socket_path)
        client = cls.__new__(cls)
        BaseClient.__init__(client, wait_for_reply(operation))
        return client

    @classmethod
    def join_cluster(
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
        """Runs a node inside this process that joins without a cluster file, until `close`.

        The node runs only gathers. `seeds` is "host:port" of a running node, or several with
        commas between them. If only this node's own address responds, it starts a new cluster.
        """
        operation = _base.start_joiner_node(
            seeds,
            key_file,
            (name, rack, zone, bind_address, address),
            link_mbps,
            metrics_address,
            socket_path,
        )
        client = cls.__new__(cls)
        BaseClient.__init__(client, wait_for_reply(operation))
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self, timeout: float = DEFAULT_DRAIN_TIMEOUT) -> None:
        """Stops every service as `stop_serving` does, but without a wait for cancelled handlers.

        Unfinished requests then fail with UnavailableError. Flows that the daemon holds go on.
        """
        try:
            for _, drained in self._start_drain(None, timeout):
                wait_for_reply(drained)
        finally:
            self._finalizer()

    def serve(
        self,
        service: str,
        handler: Handler,
        *,
        thread_count: int = 1,
        concurrency: int = 0,
        allowed_uids: Iterable[int] = (),
        allow_all_users: bool = False,
        shard_ids: Iterable[int] = (),
        version: str | None = None,
        weight: int = DEFAULT_VERSION_WEIGHT,
    ) -> None:
        """Registers `service`, and calls `handler` for each request on background threads.

        The handler returns the reply's bytes, or raises the shard's error. To answer later, it
        keeps the request and returns None; `concurrency` then states how many requests the job can
        work on at once, and limits the unanswered ones to that. Besides this user and root, only
        `allowed_uids` may call the service, unless `allow_all_users` is set.

        With `shard_ids`, gathers by id find this process, and it returns once they can. A gather
        that names no `version` chooses one by `weight`.
        """
        arguments = service, allowed_uids, allow_all_users, thread_count, concurrency
        with self._start_serve(
            lambda queue: ThreadService(service, queue, handler, self, thread_count),
            *arguments,
            shard_ids,
            version,
            weight,
        ) as (threads, registered):
            threads.start_threads()
            wait_for_reply(registered)

    def stop_serving(
        self, service: str, timeout: float = DEFAULT_DRAIN_TIMEOUT, *, version: str | None = None
    ) -> None:
        """Sends new requests elsewhere, and waits for the answers to the running ones.

        Requests that are unanswered after `timeout` seconds are cancelled. It then waits for the
        running handlers. Called from a handler of `service`, it does not wait. With a `version`,
        only the registrations that have it stop.
        """
        for threads, drained in self._start_drain(service, timeout, version):
            wait_for_reply(drained)
            threads.wait_for_handlers()
        self._remove_drained_services()

    list_hosts = _make_blocking(BaseClient._start_list_hosts)
    update_service = _make_blocking(BaseClient._start_update_service)
    open = _make_blocking(BaseClient._start_open)
    read = _make_blocking(BaseClient._start_read)
    release = _make_blocking(BaseClient._start_release)
    find_coflows = _make_blocking(BaseClient._start_find_coflows)
    release_coflows = _make_blocking(BaseClient._start_release_coflows)
    move_receiver = _make_blocking(BaseClient._start_move_receiver)
    cancel = _make_blocking(BaseClient._start_cancel)
    get_status = _make_blocking(BaseClient._start_get_status)

    def wait(self, spec: Spec) -> StatusUpdate:
        """Returns the final update."""
        *_, final_update = self.watch(spec)
        return final_update

    def _iterate_updates(self, operation: Operation) -> Iterator[StatusUpdate]:
        reply_index = 0
        while True:
            update = decode_update(wait_for_reply(operation, reply_index))
            yield update
            if update.is_final:
                return
            reply_index += 1
