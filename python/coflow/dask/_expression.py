"""The shuffle as a node of Dask's expression tree, and the tasks that it expands to."""

import functools
from typing import Any

import dask
from dask.dataframe.dask_expr._shuffle import Shuffle, SimpleShuffle
from dask.task_spec import DataNode, Task, TaskRef

from coflow.dask._tasks import confirm_run, receive_partition, send_partition, wait_for_group
from coflow.dask._values import ShuffleOptions, ShufflePlan

METHOD_NAME = "coflow"
OPTIONS_KEY = "coflow.shuffle"


class CoflowShuffle(SimpleShuffle):
    """Moves each row to the output partition that its `partitioning_index` column names."""

    @functools.cached_property
    def _meta(self) -> Any:
        return self.frame._meta.drop(columns=self.partitioning_index)

    def _layer(self) -> dict[Any, Any]:
        token = self.deterministic_token
        # Dask lists only the output partitions that the query uses.
        outputs = DataNode(f"coflow-outputs-{token}", tuple(self._partitions))
        plan = ShufflePlan(
            f"coflow-barrier-{token}", self.frame.npartitions, len(self._partitions), self.options
        )
        sends = [
            Task(
                (f"coflow-send-{token}", index),
                send_partition,
                plan,
                index,
                TaskRef((self.frame._name, index)),
                self.partitioning_index,
                outputs,
            )
            for index in range(plan.input_count)
        ]
        barrier = Task(plan.barrier_key, confirm_run, plan, *(send.ref() for send in sends))
        waits = [
            Task((f"coflow-wait-{token}", group), wait_for_group, barrier.ref(), group)
            for group in range(plan.group_count)
        ]
        receives = [
            Task(
                (self._name, index),
                receive_partition,
                barrier.ref(),
                index,
                waits[plan.get_group(index)].ref(),
            )
            for index in range(plan.output_count)
        ]
        return {task.key: task for task in [*sends, barrier, *waits, *receives]}


def register_shuffle_method() -> None:
    """Wraps the function that chooses a shuffle's implementation, as Dask has no registry."""
    lower_builtin_method = Shuffle._lower

    def lower_shuffle(shuffle: Any) -> Any:
        if (shuffle.method or dask.config.get("dataframe.shuffle.method", None)) != METHOD_NAME:
            return lower_builtin_method(shuffle)
        return CoflowShuffle(
            shuffle.frame,
            shuffle.partitioning_index,
            shuffle.npartitions_out,
            shuffle.ignore_index,
            ShuffleOptions(**dask.config.get(OPTIONS_KEY, {})),
            shuffle.original_partitioning_index,
        )

    Shuffle._lower = lower_shuffle
