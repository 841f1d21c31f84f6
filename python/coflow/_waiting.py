"""Waits for the replies of an operation, in a thread or in an event loop.

Both wait on an eventfd with the interpreter's own primitives, which release the GIL, run signal
handlers and are safe at shutdown.
"""

import asyncio
import os
import select
import threading
import time
from typing import Any

from coflow._native import Notifier, Operation

_MAX_POLL_SECONDS = 3600.0


class _ThreadWaiter(threading.local):
    def __init__(self) -> None:
        self.idle_notifiers: list[Notifier] = []


_thread_waiter = _ThreadWaiter()
# A child that shared its parent's eventfd would consume the parent's notifications.
os.register_at_fork(after_in_child=lambda: _thread_waiter.idle_notifiers.clear())


def wait_for_reply(operation: Operation, reply_index: int = 0, timeout: float | None = None) -> Any:
    """Blocks until the reply has arrived; raises TimeoutError after `timeout` seconds."""
    if not operation.has_reply(reply_index):
        # Taken out of the list, because a signal handler can start a nested wait.
        idle_notifiers = _thread_waiter.idle_notifiers
        notifier = idle_notifiers.pop() if idle_notifiers else Notifier()
        try:
            _poll_notifier(notifier, operation, reply_index, timeout)
        finally:
            idle_notifiers.append(notifier)
    return operation.get_reply(reply_index)


def _poll_notifier(
    notifier: Notifier, operation: Operation, reply_index: int, timeout: float | None
) -> None:
    deadline = float("inf") if timeout is None else time.monotonic() + timeout
    poller = select.poll()
    poller.register(notifier, select.POLLIN)
    while operation.subscribe(reply_index, notifier, 0):
        remaining = deadline - time.monotonic()
        if not remaining > 0:
            raise TimeoutError(f"no reply within timeout ({timeout} s)")
        poller.poll(min(remaining, _MAX_POLL_SECONDS) * 1000)
        notifier.take_tokens()


class _ReplyFuture(asyncio.Future[None]):
    """Abandons its operation within `Task.cancel`, before any later request of that caller."""

    operation: Operation

    def cancel(self, msg: Any = None) -> bool:
        self.operation.abandon()
        return super().cancel(msg)


class LoopWaiter:
    """Wakes the tasks of the running event loop, with one eventfd for all of them."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._notifier = Notifier()
        self._futures: dict[int, set[asyncio.Future[None]]] = {}

    async def wait_for_reply(self, operation: Operation, reply_index: int = 0) -> Any:
        if asyncio.get_running_loop() is not self._loop:
            raise RuntimeError("an AsyncClient must be used in the event loop that connected it")
        token = id(operation)
        while operation.subscribe(reply_index, self._notifier, token):
            await self._wait_for_token(operation, token)
        return operation.get_reply(reply_index)

    async def _wait_for_token(self, operation: Operation, token: int) -> None:
        if not self._futures:
            self._loop.add_reader(self._notifier, self._resolve_futures)
        future = _ReplyFuture(loop=self._loop)
        future.operation = operation
        futures = self._futures.setdefault(token, set())
        futures.add(future)
        try:
            await future
        finally:
            futures.remove(future)
            if not futures:
                del self._futures[token]
            if not self._futures:
                self._loop.remove_reader(self._notifier)

    def _resolve_futures(self) -> None:
        for token in self._notifier.take_tokens():
            for future in self._futures.get(token, ()):
                if not future.done():
                    future.set_result(None)
