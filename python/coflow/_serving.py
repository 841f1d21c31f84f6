"""The shard's side of a gather: requests, and the threads or tasks that run a service's handler."""

import abc
import asyncio
import contextvars
import itertools
import logging
import select
import threading
from collections.abc import Callable
from typing import Any

from coflow import _native
from coflow._errors import CoflowError, encode_error
from coflow._values import Buffer, decode_metadata, encode_age
from coflow._waiting import wait_for_reply

_logger = logging.getLogger("coflow")
# The service and the token of a running handler. The tasks that it creates inherit the value.
_current_handler: contextvars.ContextVar[tuple[object, int] | None] = contextvars.ContextVar(
    "coflow_handler", default=None
)


class Request:
    """One request, as its handler receives it. Every method is thread-safe.

    The first call of `reply` or `fail` answers it. If it is garbage collected without an answer,
    the caller gets an error.
    """

    __slots__ = ("_native", "payload")

    def __init__(self, native: _native.Request) -> None:
        self._native = native
        self.payload: bytes = native.payload

    @property
    def shard_index(self) -> int:
        """The index of the requested shard in the caller's `shard_ids` or `shards`."""
        return self._native.shard_index

    @property
    def shard_id(self) -> int:
        """The id that the caller chose for the shard in `shard_ids`, or else its index."""
        return self._native.shard_id

    @property
    def version(self) -> str:
        """The version of the registration. For `ANY_VERSION`, that of the caller, if it has one."""
        return self._native.version

    @property
    def metadata(self) -> dict[str, str]:
        """The caller's metadata, with the first value of each key."""
        metadata: dict[str, str] = {}
        for key, value in self.metadata_items:
            metadata.setdefault(key, value)
        return metadata

    @property
    def metadata_items(self) -> list[tuple[str, str]]:
        """Every pair of the metadata, in order. Bytes that are not UTF-8 are surrogate escapes."""
        return decode_metadata(self._native.metadata)

    @property
    def deadline(self) -> float:
        """This host's estimate of the gather's deadline, on the clock of `time.monotonic`."""
        return self._native.deadline

    @property
    def coflow_id(self) -> int:
        return self._native.coflow_id

    @property
    def caller_host(self) -> int:
        return self._native.caller_host

    @property
    def caller_uid(self) -> int:
        return self._native.caller_uid

    def is_cancelled(self) -> bool:
        """Returns True once an answer is useless, because the gather has ended."""
        return self._native.is_cancelled()

    def wait_for_cancellation(self, timeout: float) -> bool:
        """Blocks until the unanswered request is cancelled, or returns False after `timeout`."""
        try:
            wait_for_reply(self._native.watch_cancellation(), timeout=timeout)
        except TimeoutError:
            return False
        return True

    def reply(self, payload: Buffer) -> None:
        """Answers with `payload`, which may be changed as soon as the call returns."""
        self._native.reply(payload)

    def fail(self, error: BaseException) -> None:
        """Answers with `error`. The caller gets the same class if it is a built-in CoflowError."""
        self._native.fail(*encode_error(error))


Handler = Callable[[Request], Buffer | None]


class Service(abc.ABC):
    """One registration of a handler. It takes a request only when it can start the handler."""

    def __init__(
        self, name: str, queue: _native.RequestQueue, handler: Handler, client: object
    ) -> None:
        self.name = name
        self._queue = queue
        self._handler = handler
        self._client = client  # Prevents its garbage collection, which would close it.
        self._drained: _native.Operation | None = None

    @abc.abstractmethod
    def is_in_handler(self) -> bool:
        """Returns True if the caller is one of this service's handlers."""

    def get_version(self) -> str:
        return self._queue.get_version()

    def start_drain(self, timeout: float) -> _native.Operation:
        """Retires the service. The operation ends once its requests are answered or cancelled."""
        drained = self._drained = self._queue.drain(encode_age("timeout", timeout))
        return drained

    def is_draining(self) -> bool:
        return self._drained is not None

    def is_drained(self) -> bool:
        return self._drained is not None and self._drained.has_reply(0)

    def _handle_exception(self, request: Request, error: BaseException) -> None:
        request.fail(error)
        if not isinstance(error, CoflowError):
            _logger.exception("the handler of service %r raised an exception", self.name)

    def _handle_result(self, request: Request, result: Buffer | None) -> None:
        if result is None:
            self._queue.finish_handler(request._native)
        else:
            request.reply(result)


class ThreadService(Service):
    """Runs a handler on threads of its own, until its queue is closed."""

    def __init__(
        self,
        name: str,
        queue: _native.RequestQueue,
        handler: Handler,
        client: object,
        thread_count: int,
    ) -> None:
        super().__init__(name, queue, handler, client)
        self._threads = [
            threading.Thread(target=self._serve_requests, name=f"coflow-{self.name}", daemon=True)
            for _ in range(thread_count)
        ]
        self._start_lock = threading.Lock()

    def start_threads(self) -> None:
        with self._start_lock:
            for thread in self._threads:
                thread.start()

    def is_in_handler(self) -> bool:
        return threading.current_thread() in self._threads

    def wait_for_handlers(self) -> None:
        """A thread that starts after this call finds the queue closed."""
        with self._start_lock:
            started_threads = [thread for thread in self._threads if thread.ident is not None]
        for thread in started_threads:
            thread.join()

    def _handle_next_request(self) -> bool:
        """Returns False if no request can start."""
        native_request = self._queue.take_request()
        if native_request is None:
            return False
        request = Request(native_request)
        try:
            self._handle_result(request, self._handler(request))
        except BaseException as error:  # Even SystemExit fails only this request.
            self._handle_exception(request, error)
        return True

    def _serve_requests(self) -> None:
        poller = select.poll()
        poller.register(self._queue, select.POLLIN)
        while self._handle_next_request() or not self._queue.is_closed():
            poller.poll()


class LoopService(Service):
    """Runs a handler in the running event loop, until its queue is closed.

    Without a stated concurrency the loop is the only worker, which a task holds for one step.
    """

    # The requests that are started before the loop's other callbacks get a turn.
    _BATCH_SIZE = 32

    def __init__(
        self, name: str, queue: _native.RequestQueue, handler: Handler, client: object
    ) -> None:
        super().__init__(name, queue, handler, client)
        self._loop = asyncio.get_running_loop()
        # A token is never reused, because a cancellation can be read after its task has ended.
        self._tokens = itertools.count()
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._requests: dict[int, Request] = {}
        self._cancelled_tokens: set[int] = set()
        self._cancellations = _native.Notifier()
        self._drain_deadline = self._loop.time()
        self._is_closed = False
        self._loop.add_reader(self._queue, self._start_handlers)
        self._loop.add_reader(self._cancellations, self._cancel_tasks)

    def is_in_handler(self) -> bool:
        """A task that a handler has created counts as that handler, until the handler returns."""
        handler = _current_handler.get()
        return handler is not None and handler[0] is self and handler[1] in self._tasks

    def start_drain(self, timeout: float) -> _native.Operation:
        is_first = self._drained is None
        drained = super().start_drain(timeout)
        deadline = self._loop.time() + timeout
        self._drain_deadline = deadline if is_first else min(self._drain_deadline, deadline)
        return drained

    async def wait_for_handlers(self) -> None:
        self._close()
        if self._tasks:
            await asyncio.wait(self._tasks.values())

    def _start_handlers(self) -> None:
        for _ in range(min(self._queue.count_requests(), self._BATCH_SIZE)):
            token = next(self._tokens)
            # Not create_task, with which an eager task could end before it is in the table.
            self._tasks[token] = asyncio.Task(self._run_handler(token), loop=self._loop)
            self._loop.call_soon(self._watch_suspended_task, token)
        if self._queue.is_closed():
            self._close()

    async def _run_handler(self, token: int) -> None:
        """Takes its request only now, so that its handler time includes no other task's step."""
        native_request = self._queue.take_request()
        if native_request is None:
            self._remove_task(token)
            return
        request = self._requests[token] = Request(native_request)
        _current_handler.set((self, token))
        try:
            result: Any = self._handler(request)
            self._handle_result(request, await result if hasattr(result, "__await__") else result)
        except (asyncio.CancelledError, GeneratorExit):
            request.fail(CoflowError("the handler's task was cancelled"))
            raise
        except KeyboardInterrupt as error:  # It is meant for the loop's thread.
            request.fail(error)
            raise
        except BaseException as error:
            self._handle_exception(request, error)
        finally:
            del self._requests[token]
            self._remove_task(token)

    def _remove_task(self, token: int) -> None:
        del self._tasks[token]
        self._cancelled_tokens.discard(token)
        if self._is_closed and not self._tasks:
            self._loop.remove_reader(self._cancellations)

    def _watch_suspended_task(self, token: int) -> None:
        """Runs after the first step of the task, at which many have already ended."""
        if request := self._requests.get(token):
            self._queue.finish_handler(request._native)
            if not request._native.watch_cancellation().subscribe(0, self._cancellations, token):
                self._cancel_task(token)

    def _cancel_task(self, token: int) -> None:
        """Cancels a task at most once, because a repetition would interrupt its cleanup."""
        if token in self._tasks and token not in self._cancelled_tokens:
            self._cancelled_tokens.add(token)
            self._tasks[token].cancel()

    def _cancel_tasks(self) -> None:
        for token in self._cancellations.take_tokens():
            self._cancel_task(token)

    def _close(self) -> None:
        """A task that has answered its request may run until the timeout of the drain."""
        if self._is_closed:
            return
        self._is_closed = True
        self._loop.remove_reader(self._queue)
        if self._tasks:
            # A timer runs after the first step of each task, so that the task cleans up.
            self._loop.call_at(self._drain_deadline, self._cancel_remaining_tasks)
        else:
            self._loop.remove_reader(self._cancellations)

    def _cancel_remaining_tasks(self) -> None:
        for token in self._tasks:
            self._cancel_task(token)
