"""Confines an error to the unfinished tasks of the queries that a client still holds.

Queries of one shuffle share tasks. Dask keeps the error of a shared task for as long as any of them
is held, and passes it even to finished results. The functions here run on the scheduler.
"""

from collections.abc import Container
from typing import Any

from distributed.core import error_message


def _mark_erred(scheduler: Any, task: Any, cause: Any) -> None:
    """`cause` is the task that has the exception."""
    stimulus_id = "coflow-task-failed"
    # When a failed task loses its last waiter, Dask releases it and retries all its dependents.
    for other in [task, *task.dependencies]:
        if other is task or other.state == "erred":
            other.waiters = None
    task.exception_blame = cause
    scheduler.transitions({task.key: "erred"}, stimulus_id)
    scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)


def fail_task(scheduler: Any, task: Any, error: Exception) -> None:
    """`task` must be released or waiting. Its unfinished dependents get the same error."""
    message = error_message(error)
    task.exception, task.traceback = message["exception"], message["traceback"]
    task.exception_text = message["exception_text"]
    _mark_erred(scheduler, task, task)


def clear_dropped_errors(scheduler: Any, tasks: list[Any]) -> None:
    """Releases each failed task that no future depends on. `tasks` is in topological order."""
    for task in reversed(tasks):
        if task.state == "released":
            task.exception_blame = None  # Dask leaves it on a task that it was about to fail.
        elif task.state == "erred" and not task.who_wants:
            if all(dependent.state != "erred" for dependent in task.dependents):
                scheduler.transitions({task.key: "released"}, "coflow-failed-query-dropped")


def resume_lost_tasks(scheduler: Any, tasks: list[Any]) -> None:
    """Runs or fails the lost ones of `tasks`: Dask does neither if a dependency had an error."""
    for task in tasks:
        if task.state == "released" and (task.who_wants or task.waiters):
            scheduler.transitions({task.key: "waiting"}, "coflow-task-resumed")
    for task in tasks:
        for dependency in task.dependencies:
            if task.state == "waiting" and dependency.state == "erred":
                _mark_erred(scheduler, task, dependency.exception_blame)


def exclude_finished_tasks(graph_tasks: list[Any], keys: Container[Any]) -> list[Any]:
    """Hides the finished tasks among `keys` from the pass that spreads errors over a new graph."""
    if not any(other.exception_blame for task in graph_tasks for other in task.dependencies):
        return graph_tasks
    return [task for task in graph_tasks if task.state != "memory" or task.key not in keys]
