"""A Dask worker's part in the runs that it has joined, and its calls to the scheduler."""

import asyncio
import collections
import concurrent.futures
import itertools
import threading
from collections.abc import Callable, Coroutine
from typing import Any

from distributed.core import clean_exception
from distributed.protocol.pickle import dumps

from coflow.dask._coordinator import (
    DISCARD_OPERATION,
    MARKER_OPERATION,
    Coordinator,
    call_coordinator,
)
from coflow.dask._inbox import Inbox
from coflow.dask._spool import Spool
from coflow.dask._values import ShufflePlan, ShuffleRun

_EXTENSION_NAME = "coflow-shuffle"
# A discard can overtake the reply to a join, so a worker remembers this many of the latest.
_MAX_DISCARDED_RUN_COUNT = 1024
_RELEASE_POLL_SECONDS = 0.1

_extension_lock = threading.Lock()


class RunEndedError(Exception):
    """The scheduler has discarded the run, because it was cancelled or restarted."""


async def call_remote_function(
    rpc: Callable[..., Any], function: Callable[..., Any], *arguments: Any
) -> Any:
    """`rpc` is a worker's `run` or the scheduler's `run_function`."""
    response = await rpc(function=dumps(function), args=dumps(arguments))
    if response["status"] != "OK":
        raise clean_exception(**response)[1]
    return response["result"]


class LocalRun:
    """What one worker holds of a run."""

    def __init__(self, worker: Any, run: ShuffleRun) -> None:
        self.worker = worker
        self.run = run
        self.spool = Spool(worker.local_directory, run.bucket_count)
        self.inbox = Inbox(run, worker.local_directory)
        self.ended: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._background_tasks: set[asyncio.Task[None]] = set()

    def wait_for_coroutine(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        """Runs `coroutine` on the event loop. Raises RunEndedError if the run ends first."""
        future = asyncio.run_coroutine_threadsafe(coroutine, self.worker.loop.asyncio_loop)
        concurrent.futures.wait([future, self.ended], return_when="FIRST_COMPLETED")
        if future.cancel():
            raise RunEndedError
        return future.result()

    def start_background_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """The task is cancelled when the run ends."""
        task = asyncio.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.remove)

    def end(self) -> None:
        self.ended.set_result(None)
        for task in self._background_tasks:
            task.cancel()
        loop = asyncio.get_running_loop()
        loop.run_in_executor(None, self.inbox.close)
        loop.run_in_executor(None, self.spool.delete)


class RunTable:
    """The runs of one worker. Only the worker's event loop changes it."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._run_by_barrier: dict[str, LocalRun] = {}
        self._discarded_run_ids: collections.deque[int] = collections.deque(
            maxlen=_MAX_DISCARDED_RUN_COUNT
        )
        worker.stream_handlers[DISCARD_OPERATION] = self._discard_run
        self._marker_ids = itertools.count()
        self._marker_events: dict[int, asyncio.Event] = {}
        worker.stream_handlers[MARKER_OPERATION] = self._receive_marker

    async def call_coordinator(self, method: Callable[..., Any], *arguments: Any) -> Any:
        rpc = self._worker.scheduler.run_function
        return await call_remote_function(rpc, call_coordinator, method, *arguments)

    def find_run(self, plan: ShufflePlan) -> LocalRun | None:
        return self._run_by_barrier.get(plan.barrier_key)

    async def join_run(self, plan: ShufflePlan, input_size: int | None = None) -> LocalRun:
        """Returns the current run of `plan`."""
        if local_run := self.find_run(plan):
            return local_run
        address = self._worker.address
        run = await self.call_coordinator(Coordinator.join_run, plan, address, input_size)
        if run is None or run.id in self._discarded_run_ids:
            raise RunEndedError
        local_run = self.find_run(plan)
        if local_run is None:
            local_run = self._run_by_barrier[plan.barrier_key] = LocalRun(self._worker, run)
        elif local_run.run != run:  # The discard of one of the two is in transit.
            raise RunEndedError
        return local_run

    async def get_run(self, run: ShuffleRun) -> LocalRun:
        local_run = await self.join_run(run.plan)
        if local_run.run != run:
            raise RunEndedError
        return local_run

    async def wait_for_release(self, keys: list[Any]) -> None:
        """Returns once this worker has dropped the tasks `keys`, which the scheduler has released.

        A released task keeps running, and if Dask assigned its key to the worker again before it
        ended, the worker would report the result of the old arguments.
        """
        marker_id = next(self._marker_ids)
        event = self._marker_events[marker_id] = asyncio.Event()
        await self.call_coordinator(Coordinator.send_marker, self._worker.address, marker_id)
        await event.wait()
        tasks = self._worker.state.tasks
        for task in [tasks[key] for key in keys if key in tasks]:
            while task.state == "cancelled":
                await asyncio.sleep(_RELEASE_POLL_SECONDS)

    def _receive_marker(self, marker_id: int) -> None:
        self._marker_events.pop(marker_id).set()

    def _discard_run(self, run_id: int) -> None:
        self._discarded_run_ids.append(run_id)
        for barrier_key, local_run in list(self._run_by_barrier.items()):
            if local_run.run.id == run_id:
                self._run_by_barrier.pop(barrier_key).end()


def get_run_table(worker: Any) -> RunTable:
    with _extension_lock:
        if _EXTENSION_NAME not in worker.extensions:
            worker.extensions[_EXTENSION_NAME] = RunTable(worker)
        table: RunTable = worker.extensions[_EXTENSION_NAME]
        return table


async def _wait_for_local_release(keys: list[Any], dask_worker: Any) -> None:
    await get_run_table(dask_worker).wait_for_release(keys)


async def wait_for_release_on_workers(worker: Any, keys: list[Any]) -> None:
    """Runs `RunTable.wait_for_release` on each worker, until it succeeds or that worker leaves."""
    calls: dict[str, asyncio.Task[None]] = {}
    try:
        while True:
            addresses = await get_run_table(worker).call_coordinator(Coordinator.list_workers)
            for address in addresses:
                call = calls.get(address)
                if call is None or (call.done() and isinstance(call.exception(), OSError)):
                    calls[address] = asyncio.create_task(
                        call_remote_function(worker.rpc(address).run, _wait_for_local_release, keys)
                    )
            if all(calls[address].done() for address in addresses):
                await asyncio.gather(*(calls[address] for address in addresses))
                return
            await asyncio.sleep(_RELEASE_POLL_SECONDS)
    finally:
        for call in calls.values():
            call.cancel()
