"""Keeps the results of two runs of a shuffle apart, if the runs moved different rows.

Dask computes only lost results again, and assumes that they equal the earlier ones. If an input
differs, such as by a random key, a row can move to another output, so that the old and the new
outputs together have it twice or not at all. The functions here run on the scheduler.
"""

import dataclasses
import graphlib
from typing import Any

# The states of a task that has a result, or has every argument and can have started.
_STARTED_STATES = ("no-worker", "queued", "processing", "memory")


@dataclasses.dataclass
class Lineage:
    """What the runs of one shuffle have produced."""

    digest: bytes
    """Of every input's rows and their outputs, in the latest run."""
    output_keys: set[Any] = dataclasses.field(default_factory=set)
    receivers: tuple[str, ...] = ()
    """The worker of each bucket in the latest run."""


def release_descendants(scheduler: Any, barrier: Any) -> list[Any]:
    """Has Dask compute every task after `barrier` again. Returns the keys of those tasks."""
    sorter: graphlib.TopologicalSorter[Any] = graphlib.TopologicalSorter()
    visited, pending = {barrier}, [barrier]
    while pending:
        task = pending.pop()
        for dependent in task.dependents:
            sorter.add(dependent, task)
        pending += task.dependents - visited
        visited |= task.dependents
    descendants = [task for task in sorter.static_order() if task is not barrier]
    stimulus_id = f"release-after-{barrier.key}"
    # A task that is released before its dependencies would start again, with their old results.
    for task in descendants:
        if task.state in _STARTED_STATES:
            scheduler.transitions({task.key: "released"}, stimulus_id)
    scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)
    return [task.key for task in descendants]
