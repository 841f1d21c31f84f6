"""Keeps the results of two runs of a shuffle apart, if the runs moved different rows.

Dask computes only lost results again, and assumes that they equal the earlier ones. If an input
differs, such as by a random key, a row can move to another output, so that the old and the new
outputs together have it twice or not at all. The functions here run on the scheduler.
"""

import dataclasses
import graphlib
import logging
from collections.abc import Iterable
from typing import Any

from coflow import DataLossError

# The states of a task that has a result, or has every argument and can have started.
_STARTED_STATES = ("no-worker", "queued", "processing", "memory")
_PENDING_STATES = ("waiting", "no-worker", "queued", "processing")

_logger = logging.getLogger("coflow.dask")


@dataclasses.dataclass
class Lineage:
    """What the runs of one shuffle have produced."""

    digest: bytes
    """Of every input's rows and their outputs, in the latest run."""
    output_keys: set[Any] = dataclasses.field(default_factory=set)
    receivers: tuple[str, ...] = ()
    """The worker of each bucket in the latest run."""
    is_new_query: bool = False
    """The next run is for a graph that a client has submitted, and replaces no lost result."""
    earlier_keys: set[Any] = dataclasses.field(default_factory=set)
    """The tasks after the barrier that had started when that graph arrived."""
    outdated_keys: set[Any] = dataclasses.field(default_factory=set)
    """The tasks of earlier queries, whose results have other rows than the latest run."""
    result_keys: set[Any] = dataclasses.field(default_factory=set)
    """The tasks after the barrier whose results a client could fetch."""
    has_consumed_results: bool = False
    """Dask has forgotten one of those, so it cannot replace what the client has seen."""


def _list_descendants(tasks: Iterable[Any]) -> list[Any]:
    """Returns `tasks` and all that depend on them, each after its dependencies."""
    sorter: graphlib.TopologicalSorter[Any] = graphlib.TopologicalSorter()
    visited = set(tasks)
    pending = list(visited)
    while pending:
        task = pending.pop()
        sorter.add(task)
        for dependent in task.dependents:
            sorter.add(dependent, task)
        pending += task.dependents - visited
        visited |= task.dependents
    return list(sorter.static_order())


def _find_ancestors(task: Any) -> set[Any]:
    ancestors: set[Any] = set()
    pending = [task]
    while pending:
        dependencies = pending.pop().dependencies - ancestors
        ancestors |= dependencies
        pending += dependencies
    return ancestors


def _release_tasks(scheduler: Any, tasks: list[Any]) -> None:
    stimulus_id = "coflow-input-changed"
    # A task that is released before its dependencies would start again, with their old results.
    for task in tasks:
        if task.state in _STARTED_STATES:
            scheduler.transitions({task.key: "released"}, stimulus_id)
    scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)


def _explain_irreplaceable_results(lineage: Lineage, barrier: Any, tasks: list[Any]) -> str | None:
    if forgotten_keys := lineage.output_keys - {task.key for task in barrier.dependents}:
        return f"the client had dropped the futures of {len(forgotten_keys)} output partitions"
    if lineage.has_consumed_results:
        return "the client had computed a result from the earlier rows and dropped its future"
    if any(task.has_lost_dependencies for task in tasks):
        return "the client had dropped scattered data that a finished task needs to run again"
    return None


class LineageTable:
    """An entry outlives its run, until Dask forgets the barrier."""

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._lineage_by_barrier: dict[str, Lineage] = {}
        # The barriers before each task that has finished.
        self._barriers_by_task: dict[Any, set[str]] = {}

    def find_lineage(self, barrier_key: str) -> Lineage | None:
        return self._lineage_by_barrier.get(barrier_key)

    def record_run(self, barrier: Any, digest: bytes, receivers: tuple[str, ...]) -> None:
        lineage = self._lineage_by_barrier.setdefault(barrier.key, Lineage(digest))
        lineage.digest, lineage.receivers = digest, receivers
        lineage.output_keys.update(task.key for task in barrier.dependents)
        self._barriers_by_task[barrier.key] = {barrier.key}

    def release_outdated_results(self, barrier: Any, digest: bytes) -> list[Any]:
        """Has Dask compute the tasks after `barrier` again if it must. Returns their keys."""
        lineage = self.find_lineage(barrier.key)
        if lineage is None or (lineage.digest == digest and not lineage.is_new_query):
            return []
        tasks = _list_descendants(barrier.dependents)
        old_tasks = [task for task in tasks if task.state in _STARTED_STATES]
        if lineage.is_new_query and not old_tasks:
            del self._lineage_by_barrier[barrier.key]
            return []
        if lineage.digest == digest:
            return []
        if lineage.is_new_query:
            lineage.outdated_keys.update(task.key for task in old_tasks)
            return []
        reason = _explain_irreplaceable_results(lineage, barrier, tasks)
        if not reason and (sibling_key := self._find_sibling_with_results(barrier, tasks)):
            reason = f"shuffle {sibling_key} had produced results from the same input"
        if reason:
            raise DataLossError(
                f"shuffle {barrier.key} had to compute its input again and got other rows, after "
                f"{reason}; compute all partitions again, or make the input deterministic"
            )
        _logger.warning("the input of shuffle %s changed; releasing its results", barrier.key)
        lineage.outdated_keys.clear()
        _release_tasks(self._scheduler, tasks)
        return [task.key for task in tasks]

    def handle_transition(self, key: Any, finish: str, stimulus_id: str) -> None:
        if not self._lineage_by_barrier and not self._barriers_by_task:
            return
        if finish == "waiting" and key in self._lineage_by_barrier:
            lineage = self._lineage_by_barrier[key]
            lineage.is_new_query = stimulus_id.startswith("update-graph")
            tasks = _list_descendants(self._scheduler.tasks[key].dependents)
            lineage.earlier_keys = {task.key for task in tasks if task.state in _STARTED_STATES}
        elif finish == "memory":
            self._record_result(self._scheduler.tasks[key])
        elif finish == "forgotten":
            self._lineage_by_barrier.pop(key, None)
            for lineage in self._list_lineages(self._barriers_by_task.pop(key, ())):
                lineage.has_consumed_results |= key in lineage.result_keys
                lineage.result_keys.discard(key)
                lineage.outdated_keys.discard(key)

    def handle_worker_loss(self) -> None:
        """Dask computes a lost part of an earlier query from the latest run, so all parts must."""
        for lineage in list(self._lineage_by_barrier.values()):
            task_by_key = self._scheduler.tasks
            earlier_keys = lineage.earlier_keys & task_by_key.keys()
            if any(task_by_key[key].state in _PENDING_STATES for key in earlier_keys):
                lineage.is_new_query = False
            tasks = [task_by_key[key] for key in lineage.outdated_keys if key in task_by_key]
            if any(task.state in _PENDING_STATES for task in tasks):
                lineage.outdated_keys.clear()
                _release_tasks(self._scheduler, _list_descendants(tasks))

    def clear(self) -> None:
        self._lineage_by_barrier.clear()
        self._barriers_by_task.clear()

    def _find_sibling_with_results(self, barrier: Any, descendants: list[Any]) -> str | None:
        """Dask makes several shuffles of one if their queries select different columns.

        Releasing the other's results would compute the input a third time, with other rows again.
        """
        ancestors = _find_ancestors(barrier)
        chained_tasks = ancestors.union(descendants, [barrier])
        for key, lineage in self._lineage_by_barrier.items():
            other = self._scheduler.tasks[key]
            if other in chained_tasks or ancestors.isdisjoint(_find_ancestors(other)):
                continue
            if lineage.has_consumed_results or any(
                task.state in _STARTED_STATES for task in _list_descendants(other.dependents)
            ):
                return key
        return None

    def _list_lineages(self, barrier_keys: Iterable[str]) -> list[Lineage]:
        return list(filter(None, map(self.find_lineage, barrier_keys)))

    def _record_result(self, task: Any) -> None:
        barrier_keys = self._barriers_by_task.get(task.key, set()).union(
            *(self._barriers_by_task.get(dependency.key, ()) for dependency in task.dependencies)
        )
        if not barrier_keys:
            return
        self._barriers_by_task[task.key] = barrier_keys
        if task.who_wants:
            for lineage in self._list_lineages(barrier_keys):
                lineage.result_keys.add(task.key)
