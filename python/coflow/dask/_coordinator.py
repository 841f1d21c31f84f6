"""The scheduler plugin that starts, restarts and frees the runs of shuffles.

A run lives from its first send until Dask releases the shuffle's barrier task. If a worker of the
run leaves, the shuffle restarts as a new run. Input partitions may differ when they are computed
again, so the flows of two runs are never combined.
"""

import asyncio
import dataclasses
import heapq
import inspect
import logging
import pickle
from collections.abc import Callable, Iterable
from typing import Any

from distributed import SchedulerPlugin
from distributed.protocol import deserialize

from coflow import ConflictError
from coflow.dask import _worker
from coflow.dask._values import ShufflePlan, ShuffleRun

_logger = logging.getLogger("coflow.dask")


async def _call_function(function: Callable[..., Any], *arguments: Any) -> Any:
    """Runs on a worker, whose event loop must not block. Returns an exception as a value."""
    try:
        if inspect.iscoroutinefunction(function):
            return await function(*arguments)
        return await asyncio.to_thread(function, *arguments)
    except Exception as error:
        return error


def _assign_receivers(hosts: list[int], sizes: dict[int, int]) -> tuple[int, ...]:
    """Gives each output, in the order of `sizes`, to the host of the least loaded worker."""
    # The sizes are those of one input partition, which may be atypical, so they count only half.
    mean_size = sum(sizes.values()) / len(sizes)
    loads = [(0.0, index) for index in range(len(hosts))]
    receivers = [0] * len(sizes)
    for output, size in sizes.items():
        load, index = loads[0]
        receivers[output] = hosts[index]
        heapq.heapreplace(loads, (load + size + mean_size, index))
    return tuple(receivers)


@dataclasses.dataclass
class _RunState:
    host_by_worker: dict[str, int]
    """The workers that existed at the start of the run, by address."""
    run: ShuffleRun
    senders: set[str] = dataclasses.field(default_factory=set)

    def list_workers(self) -> set[str]:
        return self.senders.union(self.host_by_worker)


class Coordinator(SchedulerPlugin):
    name = "coflow-shuffle"

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._state_by_barrier: dict[str, _RunState] = {}
        self._start_lock = asyncio.Lock()
        self._discard_tasks: set[asyncio.Task[Any]] = set()

    async def join_run(
        self, plan: ShufflePlan, worker: str, flow_sizes: list[int]
    ) -> ShuffleRun | None:
        """Returns the current run, which the first caller starts, or None if Dask dropped it."""
        async with self._start_lock:
            if plan.barrier_key not in self._state_by_barrier:
                self._state_by_barrier[plan.barrier_key] = await self._start_run(
                    plan, worker, flow_sizes
                )
        state = self._state_by_barrier[plan.barrier_key]
        state.senders.add(worker)
        barrier = self._scheduler.tasks.get(plan.barrier_key)
        if barrier is None or barrier.state in ("released", "erred"):
            self._discard_run(plan.barrier_key)
            return None
        return state.run

    async def confirm_run(self, plan: ShufflePlan, run_ids: set[int]) -> ShuffleRun | None:
        """Returns the current run if every input was sent to it, and otherwise restarts."""
        state = self._state_by_barrier.get(plan.barrier_key)
        if state is not None and run_ids == {state.run.id}:
            return state.run
        self._restart_shuffle(plan.barrier_key, "a partition was sent to an earlier run")
        return None

    async def wait_for_group(self, run: ShuffleRun, group: int) -> bool:
        """Waits until every send of `group` has succeeded. Returns False if the run has ended."""
        if not await self.is_current(run):
            return False
        senders = self._state_by_barrier[run.plan.barrier_key].senders
        call = _worker.wait_for_sends, run.specs[group]
        try:
            await asyncio.gather(*(self._call_worker(sender, *call) for sender in senders))
        except Exception as error:
            if await self.is_current(run):
                # A conflict means that a send task ran twice, with different rows.
                if not isinstance(error, ConflictError | OSError):
                    raise
                self._restart_shuffle(run.plan.barrier_key, str(error))
        return await self.is_current(run)

    async def is_current(self, run: ShuffleRun) -> bool:
        state = self._state_by_barrier.get(run.plan.barrier_key)
        return state is not None and state.run.id == run.id

    async def restrict_task(self, run: ShuffleRun, key: Any, host_id: int) -> None:
        """Lets the task `key` run only on the workers of one host."""
        if await self.is_current(run) and key in self._scheduler.tasks:
            host_by_worker = self._state_by_barrier[run.plan.barrier_key].host_by_worker
            workers = {worker for worker, host in host_by_worker.items() if host == host_id}
            if workers.isdisjoint(self._scheduler.workers):  # They left while the run started.
                self._restart_shuffle(run.plan.barrier_key, f"host {host_id} has no worker")
            else:
                self._scheduler.set_restrictions({key: workers})

    def transition(self, key: Any, start: str, finish: str, *args: Any, **kwargs: Any) -> None:
        if key in self._state_by_barrier and finish in ("released", "erred", "forgotten"):
            self._discard_run(key)

    def remove_worker(self, scheduler: Any, worker: str, **kwargs: Any) -> None:
        for barrier_key, state in list(self._state_by_barrier.items()):
            if worker in state.list_workers():
                self._restart_shuffle(barrier_key, f"worker {worker} left")

    async def _start_run(
        self, plan: ShufflePlan, lead_worker: str, flow_sizes: list[int]
    ) -> _RunState:
        results = await self._call_workers(self._scheduler.workers, _worker.get_host_id)
        host_by_worker = {}
        for worker, result in results.items():
            if isinstance(result, int):
                host_by_worker[worker] = result
            elif worker == lead_worker or not isinstance(result, OSError):
                raise result  # An OSError only means that the worker is leaving.
        # With skewed keys the largest outputs take longest to process, so they are sent first.
        sizes = dict(sorted(enumerate(flow_sizes), key=lambda item: -item[1]))
        receivers = _assign_receivers(list(host_by_worker.values()), sizes)
        group_order = list(dict.fromkeys(map(plan.get_group, sizes)))
        run = await self._call_worker(lead_worker, _worker.open_run, plan, receivers, group_order)
        return _RunState(host_by_worker, run)

    def _restart_shuffle(self, barrier_key: str, reason: str) -> None:
        barrier = self._scheduler.tasks.get(barrier_key)
        if barrier is None or barrier.state == "erred":
            return
        _logger.warning("restarting shuffle %s: %s", barrier_key, reason)
        # Dask applies the last entry first, and computes a released task again if it is needed.
        tasks = [*barrier.dependents, barrier, *barrier.dependencies]
        stimulus_id = f"restart-{barrier_key}"
        self._scheduler.transitions(
            {task.key: "released" for task in tasks if task.state != "erred"}, stimulus_id
        )
        self._scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)

    def _discard_run(self, barrier_key: str) -> None:
        state = self._state_by_barrier.pop(barrier_key)
        if barrier := self._scheduler.tasks.get(barrier_key):
            self._scheduler.set_restrictions({task.key: None for task in barrier.dependents})
        # Workers that joined later take part too: one may be all that a receiving host has left.
        task = asyncio.create_task(
            self._call_workers(self._scheduler.workers, _worker.discard_run, state.run)
        )
        self._discard_tasks.add(task)
        task.add_done_callback(self._discard_tasks.remove)

    async def _call_workers(self, workers: Iterable[str], *call: Any) -> dict[str, Any]:
        """Returns each worker's result or exception."""
        calls = {worker: self._call_worker(worker, *call) for worker in workers}
        return dict(zip(calls, await asyncio.gather(*calls.values(), return_exceptions=True)))

    async def _call_worker(self, worker: str, *call: Any) -> Any:
        """`call` is a function and its arguments."""
        response = await self._scheduler.rpc(worker).run(
            function=pickle.dumps(_call_function), args=pickle.dumps(call)
        )
        result = deserialize(response["result"].header, response["result"].frames)
        if isinstance(result, Exception):
            raise result
        return result


async def call_coordinator(method: Callable[..., Any], *arguments: Any, dask_scheduler: Any) -> Any:
    """Runs on the scheduler, and adds the plugin at the first call."""
    if Coordinator.name not in dask_scheduler.plugins:
        dask_scheduler.add_plugin(Coordinator(dask_scheduler))
    return await method(dask_scheduler.plugins[Coordinator.name], *arguments)
