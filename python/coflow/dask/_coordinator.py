"""The scheduler plugin that starts, routes, restarts and ends the runs of shuffles.

A run lives from its first split until Dask releases the shuffle's barrier task. If a worker of the
run leaves, the shuffle restarts as a new run. Input partitions may differ when they are computed
again, so the rows of two runs are never combined; see _lineage.py.
"""

import dataclasses
import itertools
import logging
import operator
import secrets
from collections.abc import Callable, Collection, Iterator
from typing import Any

from distributed import SchedulerPlugin

from coflow import DataLossError
from coflow.dask._lineage import AnnouncedQuery, LineageTable
from coflow.dask._placement import assign_buckets, choose_bucket_count, interleave_buckets
from coflow.dask._scheduler_hooks import (
    intercept_datasets,
    intercept_graphs,
    intercept_releases,
    intercept_retries,
)
from coflow.dask._values import Routing, ShufflePlan, ShuffleRun

DISCARD_OPERATION = "coflow-discard-run"
MARKER_OPERATION = "coflow-stream-marker"
QUERY_SENT_OPERATION = "coflow-query-sent"

_BARRIER_PREFIX = "coflow-barrier-"
# The number of tasks from a barrier to the merge of its output with another shuffle's.
_MAX_MERGE_DISTANCE = 4
# The attributes by which Dask would also run a task on other workers than its assigned one.
_NO_RESTRICTIONS = {
    "worker_restrictions": None,
    "host_restrictions": None,
    "loose_restrictions": False,
}

_logger = logging.getLogger("coflow.dask")


def get_barrier_key(token: str) -> str:
    return _BARRIER_PREFIX + token


def is_barrier_key(key: Any) -> bool:
    return isinstance(key, str) and key.startswith(_BARRIER_PREFIX)


def _find_sibling_barriers(barrier: Any) -> Iterator[str]:
    """Yields the keys of the shuffles whose outputs a task combines with those of `barrier`."""
    task = barrier
    for _ in range(_MAX_MERGE_DISTANCE):
        if not task.dependents:
            return
        previous_task, task = task, next(iter(task.dependents))
        if len(task.dependencies) != 2:
            continue
        (ancestor,) = task.dependencies - {previous_task}
        for _ in range(_MAX_MERGE_DISTANCE):
            if is_barrier_key(ancestor.key) and ancestor is not barrier:
                yield ancestor.key
            if len(ancestor.dependencies) != 1:
                break
            (ancestor,) = ancestor.dependencies


@dataclasses.dataclass
class _RunState:
    run: ShuffleRun
    joined_workers: set[str] = dataclasses.field(default_factory=set)
    routing: Routing | None = None
    original_restrictions: dict[Any, dict[str, Any]] = dataclasses.field(default_factory=dict)
    """By the key of each task that the run has restricted to one worker."""

    def list_participants(self) -> set[str]:
        return self.joined_workers.union(self.routing.receivers if self.routing else ())


class Coordinator(SchedulerPlugin):
    name = "coflow-shuffle"

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._state_by_barrier: dict[str, _RunState] = {}
        self._lineages = LineageTable(scheduler)
        self._attempts = itertools.count()
        intercept_datasets(scheduler, self._lineages)
        intercept_graphs(scheduler, self._lineages)
        intercept_releases(scheduler, self._lineages)
        intercept_retries(scheduler, self._lineages)
        scheduler.stream_handlers[QUERY_SENT_OPERATION] = self._lineages.end_announcement

    def list_unrequested_keys(self, keys: Collection[Any]) -> list[Any]:
        tasks = self._scheduler.tasks
        return [key for key in keys if key not in tasks or tasks[key].state == "released"]

    def announce_query(self, query: AnnouncedQuery) -> DataLossError | None:
        """Unless it returns an error, send QUERY_SENT_OPERATION after the graph of `query`."""
        return self._lineages.announce_query(query)

    def join_run(self, plan: ShufflePlan, worker: str, input_size: int | None) -> ShuffleRun | None:
        """Returns the current run, which the first caller starts, or None if Dask dropped it."""
        barrier = self._scheduler.tasks.get(plan.barrier_key)
        if barrier is None or barrier.state in ("released", "erred"):
            return None
        if plan.barrier_key not in self._state_by_barrier:
            # Both sides of a merge need the same buckets, whatever their sizes.
            bucket_count = choose_bucket_count(
                plan.output_count,
                len(self._list_eligible_workers(barrier, worker)),
                None if any(_find_sibling_barriers(barrier)) else input_size,
            )
            if lineage := self._lineages.find_lineage(plan.barrier_key):
                bucket_count = len(lineage.receivers)  # The digest depends on the buckets.
            run = ShuffleRun(plan, secrets.randbits(63), bucket_count)
            self._state_by_barrier[plan.barrier_key] = _RunState(run)
        state = self._state_by_barrier[plan.barrier_key]
        state.joined_workers.add(worker)
        return state.run

    def release_outdated_results(self, run: ShuffleRun, digest: bytes) -> list[Any]:
        """Releases the tasks after the barrier if earlier runs had other rows; returns their keys.

        Call it before `route_run`, which may follow once no worker has any of those tasks.
        """
        if self._find_state(run) is None:
            return []
        barrier = self._scheduler.tasks[run.plan.barrier_key]
        return self._lineages.release_outdated_results(barrier, digest)

    def allocate_attempt(self) -> int:
        """Returns increasing numbers, which order the transfers that any workers start."""
        return next(self._attempts)

    def list_workers(self) -> list[str]:
        return list(self._scheduler.workers)

    def send_marker(self, worker: str, marker_id: int) -> None:
        """The worker gets the marker after every earlier decision about its tasks."""
        self._scheduler.worker_send(worker, {"op": MARKER_OPERATION, "marker_id": marker_id})

    def route_run(
        self, run: ShuffleRun, senders: tuple[str, ...], bucket_sizes: list[int], digest: bytes
    ) -> tuple[Routing, list[int]] | None:
        """Returns the routing and the order of the transfers, or None if `run` has ended."""
        state = self._find_state(run)
        if state is None:
            return None
        barrier = self._scheduler.tasks[run.plan.barrier_key]
        if state.routing is None:
            receivers = self._choose_receivers(barrier, bucket_sizes, senders[0])
            self._lineages.record_run(barrier, digest, receivers)
            state.routing = Routing(run, senders, receivers)
        receivers = state.routing.receivers
        # A worker runs its receive tasks by priority, so its buckets should arrive in that order.
        buckets = []
        for task in sorted(barrier.dependents, key=operator.attrgetter("priority")):
            # The arguments of a task that Dask has fused with others are not accessible.
            if getattr(getattr(task.run_spec, "func", None), "__name__", "") == "receive_partition":
                _, output_index = task.run_spec.args
                buckets.append(run.get_bucket(output_index))
                self.restrict_task(run, task.key, receivers[buckets[-1]])
        # Any other bucket moves only if a task asks for it.
        if len(buckets) < len(barrier.dependents):
            buckets += range(run.bucket_count)
        return state.routing, interleave_buckets(list(dict.fromkeys(buckets)), receivers)

    def restrict_task(self, run: ShuffleRun, key: Any, worker: str) -> None:
        """Lets the task `key` run only on `worker`, until `run` ends."""
        state, task = self._find_state(run), self._scheduler.tasks.get(key)
        if state is not None and task is not None:
            restrictions = {name: getattr(task, name) for name in _NO_RESTRICTIONS}
            state.original_restrictions.setdefault(key, restrictions)
            self._set_restrictions(key, _NO_RESTRICTIONS | {"worker_restrictions": {worker}})

    def restart_shuffle(self, barrier_key: str, reason: str, keeps_outputs: bool = False) -> None:
        barrier = self._scheduler.tasks.get(barrier_key)
        if barrier is None or barrier.state == "erred":
            return
        _logger.warning("restarting shuffle %s: %s", barrier_key, reason)
        # Dask applies the last entry first, and computes a released task again if it is needed.
        tasks = [*(() if keeps_outputs else barrier.dependents), barrier, *barrier.dependencies]
        stimulus_id = f"restart-{barrier_key}"
        self._discard_run(barrier_key)
        self._scheduler.transitions(
            {task.key: "released" for task in tasks if task.state != "erred"}, stimulus_id
        )
        self._scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)
        self._lineages.handle_lost_results()

    def transition(self, key: Any, start: str, finish: str, *args: Any, **kwargs: Any) -> None:
        if finish in ("released", "erred", "forgotten"):
            self._discard_run(key)
        self._lineages.handle_transition(key, start, finish, kwargs["stimulus_id"])

    def remove_worker(self, scheduler: Any, worker: str, **kwargs: Any) -> None:
        for barrier_key, state in list(self._state_by_barrier.items()):
            if worker in state.list_participants():
                self.restart_shuffle(barrier_key, f"worker {worker} left")
        self._lineages.handle_lost_results()

    def remove_client(self, scheduler: Any, client: str) -> None:
        self._lineages.end_announcement(client)

    def valid_workers_downscaling(self, scheduler: Any, workers: list[Any]) -> list[Any]:
        """An adaptive cluster keeps the workers of a run, which look idle but hold its spools."""
        states = self._state_by_barrier.values()
        participants = {address for state in states for address in state.list_participants()}
        return [worker for worker in workers if worker.address not in participants]

    def restart(self, scheduler: Any) -> None:
        for barrier_key in list(self._state_by_barrier):
            self._discard_run(barrier_key)
        self._lineages.clear()

    def _find_state(self, run: ShuffleRun) -> _RunState | None:
        state = self._state_by_barrier.get(run.plan.barrier_key)
        return state if state is not None and state.run.id == run.id else None

    def _list_eligible_workers(self, barrier: Any, default_worker: str) -> list[str]:
        """The barrier has the restrictions of the computation, such as `compute(workers=...)`."""
        workers = self._scheduler.valid_workers(barrier)
        if workers is None or (not workers and barrier.loose_restrictions):
            workers = self._scheduler.running
        return sorted(worker.address for worker in workers) or [default_worker]

    def _choose_receivers(
        self, barrier: Any, bucket_sizes: list[int], default_worker: str
    ) -> tuple[str, ...]:
        workers = self._list_eligible_workers(barrier, default_worker)
        # With other receivers than its sibling, Dask would move one side of a merge a second time.
        for sibling_key in _find_sibling_barriers(barrier):
            sibling = self._lineages.find_lineage(sibling_key)
            receivers = sibling.receivers if sibling else ()
            if len(receivers) == len(bucket_sizes) and set(receivers) <= set(workers):
                return receivers
        # The rotation spreads shuffles that have fewer buckets than workers.
        start = secrets.randbelow(len(workers))
        return assign_buckets(bucket_sizes, workers[start:] + workers[:start])

    def _set_restrictions(self, key: Any, restrictions: dict[str, Any]) -> None:
        if task := self._scheduler.tasks.get(key):
            for name, value in restrictions.items():
                setattr(task, name, value)

    def _discard_run(self, barrier_key: Any) -> None:
        state = self._state_by_barrier.pop(barrier_key, None)
        if state is None:
            return
        for key, restrictions in state.original_restrictions.items():
            self._set_restrictions(key, restrictions)
        # The stream also carries tasks, so a worker gets this before any task of the next run.
        for worker in state.joined_workers.intersection(self._scheduler.workers):
            self._scheduler.worker_send(worker, {"op": DISCARD_OPERATION, "run_id": state.run.id})


def call_coordinator(method: Callable[..., Any], *arguments: Any, dask_scheduler: Any) -> Any:
    """Runs on the scheduler, and adds the plugin at the first call."""
    if Coordinator.name not in dask_scheduler.plugins:
        dask_scheduler.add_plugin(Coordinator(dask_scheduler))
    return method(dask_scheduler.plugins[Coordinator.name], *arguments)
