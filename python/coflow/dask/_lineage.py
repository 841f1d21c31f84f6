"""Keeps the results of two runs of a shuffle apart, if the runs moved different rows.

Dask computes only lost results again, and assumes that they equal the earlier ones. If an input
differs, such as by a random key, a row can move to another output, so that the old and the new
outputs together have it twice or not at all. The functions here run on the scheduler.
"""

import dataclasses
import graphlib
import logging
from collections.abc import Collection, Iterable, Iterator
from typing import Any

from distributed.core import error_message

from coflow import DataLossError
from coflow.dask._task_errors import (
    clear_dropped_errors,
    exclude_finished_tasks,
    fail_task,
    resume_lost_tasks,
)

# The states of a task that has a result, or has every argument and can have started.
_STARTED_STATES = ("no-worker", "queued", "processing", "memory")
_PENDING_STATES = ("waiting", "no-worker", "queued", "processing")
_UNSTARTED_STATES = ("released", "waiting")

_logger = logging.getLogger("coflow.dask")


class RejectedQueryError(DataLossError):
    """The error of one client's future, whose task has not failed because another query uses it."""


@dataclasses.dataclass
class AnnouncedQuery:
    """A query whose client can fetch results before the scheduler has read its graph."""

    id: str
    client: str
    keys: set[Any]
    """The requested keys of which the client already had futures."""
    barrier_keys: list[str]


@dataclasses.dataclass
class Lineage:
    """What the runs of one shuffle have produced."""

    digest: bytes
    """Of every input's rows and their outputs, in the latest run."""
    output_keys: set[Any] = dataclasses.field(default_factory=set)
    receivers: tuple[str, ...] = ()
    """The worker of each bucket in the latest run."""
    is_routed: bool = False
    """The latest run has passed its checks, and can still produce outputs."""
    is_restarting: bool = False
    """Dask is about to repeat a run that has produced nothing, which loses no result."""
    has_lost_result: bool = False
    """The next run replaces lost results. Otherwise it only serves a new query."""
    earlier_keys: set[Any] = dataclasses.field(default_factory=set)
    """The tasks after the barrier that had started when that run became necessary."""
    outdated_digests: dict[Any, bytes] = dataclasses.field(default_factory=dict)
    """By the key of each task of an earlier query, whose rows are not those of the latest run."""
    reused_digests: dict[Any, set[bytes]] = dataclasses.field(default_factory=dict)
    """By each key that a query requests: the digests of the earlier results that it includes."""
    result_keys: set[Any] = dataclasses.field(default_factory=set)
    """The tasks after the barrier whose results a client could fetch."""
    has_consumed_results: bool = False
    """Dask has freed one of those, so it cannot replace what the client has seen."""

    def collect_digests(self, barrier: Any, tasks: Iterable[Any]) -> set[bytes]:
        """Returns the digests of those of `tasks` whose rows are already determined."""
        return {
            self.outdated_digests.get(task.key, self.digest)
            for task in tasks
            if (self.is_routed if task is barrier else task.state in _STARTED_STATES)
        }

    def has_dropped_future(self, barrier: Any) -> bool:
        return self.has_consumed_results or any(
            task.key in self.result_keys and not task.who_wants
            for task in _list_descendants([barrier])
        )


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


def _find_ancestors(*tasks: Any) -> set[Any]:
    ancestors: set[Any] = set()
    pending = list(tasks)
    while pending:
        dependencies = pending.pop().dependencies - ancestors
        ancestors |= dependencies
        pending += dependencies
    return ancestors


def _find_needed_tasks(requested_tasks: Iterable[Any]) -> set[Any]:
    """Returns the tasks that Dask will run for a query, and the started ones that it reuses."""
    needed_tasks = set(requested_tasks)
    pending = list(needed_tasks)
    while pending:
        if (task := pending.pop()).state not in _STARTED_STATES:
            pending += task.dependencies - needed_tasks
            needed_tasks |= task.dependencies
    return needed_tasks


def _make_changed_input_error(barrier: Any, reason: str) -> DataLossError:
    return DataLossError(
        f"shuffle {barrier.key} had to compute its input again and got other rows, after {reason}; "
        "drop its futures and compute all partitions again, or make the input deterministic"
    )


def _make_reuse_error(barrier: Any) -> DataLossError:
    reason = "an earlier query had computed results that this query includes"
    return _make_changed_input_error(barrier, reason)


def _release_tasks(scheduler: Any, tasks: list[Any]) -> None:
    stimulus_id = "coflow-input-changed"
    # A task that is released before its dependencies would start again, with their old results.
    for task in tasks:
        if task.state in _STARTED_STATES:
            scheduler.transitions({task.key: "released"}, stimulus_id)
    resume_lost_tasks(scheduler, tasks)
    scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)


def _explain_irreplaceable_results(lineage: Lineage, barrier: Any, tasks: list[Any]) -> str | None:
    if forgotten_keys := lineage.output_keys - {task.key for task in barrier.dependents}:
        return f"the client had dropped the futures of {len(forgotten_keys)} output partitions"
    if lineage.has_dropped_future(barrier):
        return "the client had computed a result from the earlier rows and dropped its future"
    if any(task.has_lost_dependencies for task in tasks):
        return "the client had dropped scattered data that a finished task needs to run again"
    return None


class LineageTable:
    """An entry outlives its run, until Dask forgets the barrier."""

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._lineage_by_barrier: dict[str, Lineage] = {}
        # The barriers before each task that has started.
        self._barriers_by_task: dict[Any, set[str]] = {}
        # By the key of a started task, and then by each client whose future of it has failed.
        self._client_errors_by_task: dict[Any, dict[str, DataLossError]] = {}
        self._announced_query_by_id: dict[str, AnnouncedQuery] = {}

    def find_lineage(self, barrier_key: str) -> Lineage | None:
        return self._lineage_by_barrier.get(barrier_key)

    def record_run(self, barrier: Any, digest: bytes, receivers: tuple[str, ...]) -> None:
        lineage = self._lineage_by_barrier.setdefault(barrier.key, Lineage(digest))
        lineage.digest, lineage.receivers = digest, receivers
        lineage.is_routed, lineage.has_lost_result = True, False
        lineage.output_keys.update(task.key for task in barrier.dependents)
        self._barriers_by_task[barrier.key] = {barrier.key}

    def release_outdated_results(self, barrier: Any, digest: bytes) -> list[Any]:
        """Has Dask compute the tasks after `barrier` again if it must. Returns their keys."""
        lineage = self.find_lineage(barrier.key)
        if lineage is None:
            return []
        tasks = _list_descendants(barrier.dependents)
        for task in tasks:
            if task.state == "waiting" and lineage.reused_digests.get(task.key, set()) - {digest}:
                fail_task(self._scheduler, task, _make_reuse_error(barrier))
        if barrier.state == "released":  # Only the failed queries needed this run.
            return []
        self._check_earlier_queries(lineage, barrier, tasks, digest)
        old_tasks = [task for task in tasks if task.state in _STARTED_STATES]
        if not lineage.has_lost_result and not old_tasks:
            del self._lineage_by_barrier[barrier.key]
            return []
        if lineage.digest == digest:
            return []
        if not lineage.has_lost_result:
            for task in old_tasks:
                lineage.outdated_digests.setdefault(task.key, lineage.digest)
            return []
        reason = _explain_irreplaceable_results(lineage, barrier, tasks)
        if not reason and (sibling_key := self._find_sibling_with_results(barrier, tasks)):
            reason = f"shuffle {sibling_key} had produced results from the same input"
        if reason:
            raise _make_changed_input_error(barrier, reason)
        _logger.warning("the input of shuffle %s changed; releasing its results", barrier.key)
        lineage.outdated_digests.clear()
        _release_tasks(self._scheduler, tasks)
        return [task.key for task in tasks]

    def announce_query(self, query: AnnouncedQuery) -> DataLossError | None:
        """Returns the error of `query`, or else checks it again for each graph that precedes it."""
        task_by_key = self._scheduler.tasks
        tasks = [task_by_key[key] for key in query.keys if key in task_by_key]
        for error, _ in self._check_query(tasks, query.barrier_keys):
            return error
        self._announced_query_by_id[query.id] = query
        return None

    def end_announcement(self, client: str, query_id: str | None = None) -> None:
        """Without `query_id`, ends all those of `client`."""
        for query in list(self._announced_query_by_id.values()):
            if query.client == client and query_id in (None, query.id):
                del self._announced_query_by_id[query.id]

    def _check_query(
        self, requested_tasks: Collection[Any], graph_keys: Iterable[Any]
    ) -> list[tuple[DataLossError, list[Any]]]:
        """Compares the results of earlier queries that Dask reuses, because their keys are equal.

        Returns an error, and the requested tasks after the barrier, for each shuffle whose reused
        results differ. If the query also needs a new run, that run's barrier compares its digest.
        """
        conflicts = []
        for barrier_key in self._lineage_by_barrier.keys() & graph_keys:
            lineage = self._lineage_by_barrier[barrier_key]
            barrier = self._scheduler.tasks[barrier_key]
            needed_tasks = _find_needed_tasks(requested_tasks) & set(_list_descendants([barrier]))
            tasks = [task for task in requested_tasks if task in needed_tasks]
            digests = lineage.collect_digests(barrier, needed_tasks)
            if len(digests) > 1:
                conflicts.append((_make_reuse_error(barrier), tasks))
            elif digests and barrier in needed_tasks and not lineage.is_routed:
                for task in tasks:
                    if task.state in _UNSTARTED_STATES:
                        lineage.reused_digests.setdefault(task.key, set()).update(digests)
        return conflicts

    def handle_query(
        self, client: str, requested_keys: set[Any], graph_tasks: list[Any]
    ) -> list[Any]:
        """Fails the query if it would mix rows. Returns the `graph_tasks` that Dask may see."""
        scheduler, graph_keys = self._scheduler, {task.key for task in graph_tasks}
        if any(task.exception_blame for task in graph_tasks):
            barriers = map(scheduler.tasks.get, self._lineage_by_barrier.keys() & graph_keys)
            clear_dropped_errors(scheduler, _list_descendants(barriers))
        requested_tasks = [scheduler.tasks[key] for key in requested_keys]
        foreign_barrier_keys = self._find_foreign_barriers(client, graph_tasks)
        conflicts = self._check_query(requested_tasks, graph_keys | foreign_barrier_keys)
        conflicts += self._check_announced_queries(client, requested_keys)
        for task in graph_tasks:
            errors = self._client_errors_by_task.get(task.key, {})
            if client in errors and graph_keys.isdisjoint(self._barriers_by_task[task.key]):
                descendants = set(_list_descendants([task]))
                conflicts.append((errors[client], list(descendants.intersection(requested_tasks))))
            elif task.key in requested_keys:
                errors.pop(client, None)
        for error, tasks in conflicts:
            self._reject_tasks(client, requested_keys, tasks, error)
        for task in requested_tasks:
            if task.state == "memory" and task.key in requested_keys:
                for lineage in self._list_lineages(self._barriers_by_task.get(task.key, ())):
                    lineage.result_keys.add(task.key)
        # Dask would report a finished task to the client, which clears the error of its future.
        errors_by_task = self._client_errors_by_task
        graph_tasks = [
            task for task in graph_tasks if client not in errors_by_task.get(task.key, ())
        ]
        return exclude_finished_tasks(graph_tasks, self._barriers_by_task)

    def handle_dropped_futures(self, client: str, keys: Iterable[Any]) -> None:
        for key in self._client_errors_by_task.keys() & keys:
            self._client_errors_by_task[key].pop(client, None)

    def check_dataset(self, client: str, keys: Iterable[Any]) -> None:
        """Raises the error of a future that failed only for `client`: a dataset would lack it."""
        for key in keys:
            if error := self._client_errors_by_task.get(key, {}).get(client):
                raise error.with_traceback(None)

    def check_retry(self, keys: Iterable[Any]) -> None:
        """Raises DataLossError if the retried tasks can get other rows than their query has."""
        ancestors = _find_ancestors(*(self._scheduler.tasks[key] for key in keys))
        for barrier in ancestors:
            if lineage := self.find_lineage(barrier.key):
                if len(lineage.collect_digests(barrier, _list_descendants([barrier]))) > 1:
                    raise _make_changed_input_error(barrier, "an earlier query had its results")

    def handle_transition(self, key: Any, start: str, finish: str, stimulus_id: str) -> None:
        if not self._lineage_by_barrier and not self._barriers_by_task:
            return
        task = self._scheduler.tasks.get(key)
        if finish == "erred" or (finish == "released" and not task.who_wants):
            for other in self._lineage_by_barrier.values():
                other.reused_digests.pop(key, None)
        if finish in ("waiting", "released", "erred") and (lineage := self.find_lineage(key)):
            was_restarting = lineage.is_restarting
            lineage.is_restarting = (
                start in _PENDING_STATES and bool(task.waiters) and not lineage.is_routed
            )
            lineage.is_routed = False
            if finish == "waiting" and not was_restarting:
                lineage.has_lost_result |= not stimulus_id.startswith("update-graph")
                tasks = _list_descendants(task.dependents)
                lineage.earlier_keys = {task.key for task in tasks if task.state in _STARTED_STATES}
        elif finish in _STARTED_STATES:
            self._record_result(task)
        elif finish == "forgotten":
            self._lineage_by_barrier.pop(key, None)
            self._barriers_by_task.pop(key, None)
            self._client_errors_by_task.pop(key, None)
            for lineage in self._lineage_by_barrier.values():
                lineage.has_consumed_results |= key in lineage.result_keys
                lineage.result_keys.discard(key)
                lineage.outdated_digests.pop(key, None)
                lineage.reused_digests.pop(key, None)
        elif start == "memory":
            for lineage in self._list_lineages(self._barriers_by_task.get(key, ())):
                if not task.who_wants and not task.waiters:
                    lineage.has_consumed_results |= key in lineage.result_keys
                    lineage.outdated_digests.pop(key, None)

    def handle_lost_results(self) -> None:
        """Dask computes a lost part of an earlier query from the latest run, so all parts must."""
        task_by_key = self._scheduler.tasks
        for barrier_key, lineage in list(self._lineage_by_barrier.items()):
            barrier = task_by_key[barrier_key]
            tasks = _list_descendants([barrier])
            clear_dropped_errors(self._scheduler, tasks)
            resume_lost_tasks(self._scheduler, tasks)
            earlier_keys = lineage.earlier_keys & task_by_key.keys()
            if any(task_by_key[key].state in _PENDING_STATES for key in earlier_keys):
                lineage.has_lost_result |= (
                    not lineage.is_routed and barrier.state in _PENDING_STATES
                )
            if not (lost_tasks := self._list_lost_outdated_tasks(lineage, barrier_key)):
                continue
            tasks = _list_descendants(task_by_key[key] for key in lineage.outdated_digests)
            if _explain_irreplaceable_results(lineage, barrier, tasks):
                self._repeat_barrier(barrier, lost_tasks)
            else:
                lineage.outdated_digests.clear()
                _release_tasks(self._scheduler, tasks)

    def clear(self) -> None:
        self._lineage_by_barrier.clear()
        self._barriers_by_task.clear()
        self._client_errors_by_task.clear()

    def _find_foreign_barriers(self, client: str, graph_tasks: list[Any]) -> set[str]:
        """Returns the barriers before the tasks of which only other clients have futures.

        Their query may be rejected, which `client` would not see. A dataset, a queue or a variable
        is a holder without a connection, and its futures have been checked.
        """
        other_clients = self._scheduler.client_comms.keys() - {client}
        return {
            barrier_key
            for task in graph_tasks
            for barrier_key in self._barriers_by_task.get(task.key, ())
            if task.who_wants and {holder.client_key for holder in task.who_wants} <= other_clients
        }

    def _check_announced_queries(
        self, client: str, requested_keys: set[Any]
    ) -> Iterator[tuple[DataLossError, list[Any]]]:
        """The futures of `requested_keys` can also be those of a later query of `client`."""
        task_by_key = self._scheduler.tasks
        for query in self._announced_query_by_id.values():
            if query.client == client and not query.keys.isdisjoint(requested_keys):
                known_tasks = [task_by_key[key] for key in query.keys if key in task_by_key]
                for error, tasks in self._check_query(known_tasks, query.barrier_keys):
                    yield error, [task for task in tasks if task.key in requested_keys]

    def _reject_tasks(
        self, client: str, requested_keys: set[Any], tasks: list[Any], error: DataLossError
    ) -> None:
        """A started task serves another query, so it only leaves this one's `requested_keys`."""
        scheduler = self._scheduler
        exception = error_message(RejectedQueryError(*error.args))["exception"]
        for task in tasks:
            is_held = scheduler.clients.get(client) in (task.who_wants or ())
            if task.state in _UNSTARTED_STATES:
                fail_task(scheduler, task, error)
            elif task.state in _STARTED_STATES and not is_held:
                requested_keys.discard(task.key)
                self._client_errors_by_task.setdefault(task.key, {})[client] = error
                message = {"op": "task-erred", "key": task.key, "exception": exception}
                scheduler.client_send(client, message)

    def _check_earlier_queries(
        self, lineage: Lineage, barrier: Any, tasks: list[Any], digest: bytes
    ) -> None:
        """Raises DataLossError if a run with `digest` would complete results that have another."""
        lost_tasks = self._list_lost_outdated_tasks(lineage, barrier.key)
        if any(lineage.outdated_digests[task.key] != digest for task in lost_tasks):
            raise _make_changed_input_error(
                barrier,
                _explain_irreplaceable_results(lineage, barrier, tasks)
                or "a part of an earlier query was lost",
            )

    def _list_lost_outdated_tasks(self, lineage: Lineage, barrier_key: str) -> list[Any]:
        """Returns the tasks of earlier queries that Dask is about to run on a later run's rows."""
        return [
            task
            for key in lineage.outdated_digests
            if (task := self._scheduler.tasks[key]).state in _PENDING_STATES
            and any(
                barrier_key in self._barriers_by_task.get(dependency.key, ())
                and dependency.key not in lineage.outdated_digests
                for dependency in task.dependencies
            )
        ]

    def _repeat_barrier(self, barrier: Any, tasks: list[Any]) -> None:
        """Makes `tasks` wait for another run, because only a barrier can raise the error."""
        path = _find_ancestors(*tasks).union(tasks)
        _release_tasks(
            self._scheduler, [task for task in _list_descendants([barrier]) if task in path]
        )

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
            if lineage.has_dropped_future(other) or any(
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
        for lineage in self._list_lineages(barrier_keys):
            if task.state == "memory":
                lineage.reused_digests.pop(task.key, None)
                lineage.outdated_digests.pop(task.key, None)
                if task.who_wants:
                    lineage.result_keys.add(task.key)
            for dependency in task.dependencies:
                if digest := lineage.outdated_digests.get(dependency.key):
                    lineage.outdated_digests[task.key] = digest
