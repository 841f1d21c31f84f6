"""The shuffle as a node of Dask's expression tree, and the patches that make Dask choose it."""

import collections
import functools
import itertools
from collections.abc import Iterable
from typing import Any

import dask
import dask._expr
import dask.bag.core
from dask._task_spec import convert_legacy_graph
from dask.core import flatten
from dask.dataframe.dask_expr._expr import Head, Tail
from dask.dataframe.dask_expr._reductions import NFirst, NLast
from dask.dataframe.dask_expr._shuffle import Shuffle, SimpleShuffle
from dask.task_spec import Task, TaskRef

from coflow.dask._coordinator import get_barrier_key, is_barrier_key
from coflow.dask._hash_shuffle import register_hash_shuffle
from coflow.dask._merge import register_merge
from coflow.dask._partitioning import register_partitioning_checks
from coflow.dask._tasks import receive_partition, split_partition, start_shuffle
from coflow.dask._values import METHOD_NAME, ShuffleOptions, ShufflePlan

METHOD_KEY = "dataframe.shuffle.method"
OPTIONS_KEY = "coflow.shuffle"


class _BarrierTask(Task):
    """The coordinator finds a barrier by its key, which fusion with another task would change."""

    __slots__ = ()

    @property
    def block_fusion(self) -> bool:
        return True


class CoflowShuffle(SimpleShuffle):
    """Moves each row to the output partition that its `partitioning_index` column names."""

    method = METHOD_NAME

    @functools.cached_property
    def _meta(self) -> Any:
        return self.frame._meta.drop(columns=self.partitioning_index)

    @functools.cached_property
    def shuffle_token(self) -> str:
        """Dask makes a separate expression of each slice, which is a selection of outputs.

        Slices share this token, and so the splits, the barrier and one computation of the input.
        """
        return str(self.substitute_parameters({"_partitions": None}).deterministic_token)

    def _simplify_up(self, parent: Any, dependents: Any) -> None:
        """Dask's rules would push a projection or a filter into the input of only one slice."""

    def _layer(self) -> dict[Any, Any]:
        token = self.shuffle_token
        plan = ShufflePlan(get_barrier_key(token), self.npartitions_out, self.options)
        splits = [
            Task(
                (f"coflow-split-{token}", index),
                split_partition,
                plan,
                index,
                TaskRef((self.frame._name, index)),
                self.partitioning_index,
            )
            for index in range(self.frame.npartitions)
        ]
        barrier = _BarrierTask(
            plan.barrier_key, start_shuffle, plan, *(split.ref() for split in splits)
        )
        receives = [
            Task((self._name, index), receive_partition, barrier.ref(), int(output))
            for index, output in enumerate(self._partitions)
        ]
        return {task.key: task for task in [*splits, barrier, *receives]}


def _is_selected(method: str | None) -> bool:
    return bool((method or dask.config.get(METHOD_KEY, None)) == METHOD_NAME)


def _patch_shuffle() -> None:
    lower_builtin_method = Shuffle._lower

    def lower_shuffle(shuffle: Any) -> Any:
        if not _is_selected(shuffle.method):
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


def _group_shuffles(expression: Any) -> dict[str, dict[str, CoflowShuffle]]:
    """Returns one slice of each shuffle, by its key columns and then by its token."""
    groups: dict[str, dict[str, CoflowShuffle]] = collections.defaultdict(dict)
    for shuffle in expression.find_operations(CoflowShuffle):
        groups[str(shuffle.original_partitioning_index)][shuffle.shuffle_token] = shuffle
    return groups


def _has_shared_input(shuffles: Iterable[CoflowShuffle]) -> bool:
    name_sets = [{node._name for node in shuffle.walk()} for shuffle in shuffles]
    return any(first & second for first, second in itertools.combinations(name_sets, 2))


def _has_duplicated_shuffle(original: Any, optimized: Any) -> bool:
    # Lowering can compute the quantiles of a sort, so it is the last condition.
    return any(
        _has_shared_input(shuffles.values())
        and len(shuffles) > len(_group_shuffles(original.lower_completely())[columns])
        for columns, shuffles in _group_shuffles(optimized).items()
    )


def _simplify_sorted_selections(expression: Any) -> Any:
    """`head` and `tail` of a sort span partitions only once Dask has made reductions of them."""
    for selection in expression.find_operations((Head, Tail)):
        simplified = selection.simplify()
        if simplified._name != selection._name and list(
            simplified.find_operations((NFirst, NLast))
        ):
            return _simplify_sorted_selections(expression.substitute(selection, simplified))
    return expression


def _patch_optimizer() -> None:
    """Dask can push a filter or a projection below a shuffle for only some of its consumers.

    That makes two shuffles, which can read different computations of the input after a loss. Such
    a query is lowered before it is simplified, because nothing is pushed below a CoflowShuffle.
    """
    optimize_builtin = dask._expr.optimize_until

    def optimize_until(expression: Any, stage: str) -> Any:
        if stage not in ("simplified-physical", "fused"):
            return optimize_builtin(expression, stage)
        optimized = optimize_builtin(expression, "simplified-physical")
        if _has_duplicated_shuffle(expression, optimized):
            lowered = _simplify_sorted_selections(expression).lower_completely()
            optimized = lowered.simplify().lower_completely()
        return optimized.fuse() if stage == "fused" else optimized

    dask._expr.optimize_until = optimize_until


def _patch_key_suffixes() -> None:
    """`delayed` adds a suffix to each key of an array or a bag, but a plan names its barrier's key.

    In a graph with a barrier, only the results get the suffix.
    """
    expression_class = dask._expr.ProhibitReuse
    build_builtin_graph = expression_class.__dask_graph__

    def build_graph(expression: Any) -> Any:
        graph = build_builtin_graph(expression)
        if not any(map(is_barrier_key, graph)):
            return graph
        graph = convert_legacy_graph(expression.expr.__dask_graph__())
        for key in flatten(expression.expr.__dask_keys__()):
            task = Task(expression._modify_keys(key), expression._identity, TaskRef(key))
            graph[task.key] = task
        return graph

    expression_class.__dask_graph__ = expression_class._layer = build_graph


def _patch_bag() -> None:
    """A Bag reads the DataFrames' setting, and uses "tasks" in place of P2P."""
    get_builtin_method = dask.bag.core.get_default_shuffle_method
    dask.bag.core.get_default_shuffle_method = lambda: (
        "tasks" if _is_selected(None) else get_builtin_method()
    )


def register_shuffle_method() -> None:
    """Wraps each function of Dask that interprets the method's name, as Dask has no registry."""
    _patch_shuffle()
    _patch_optimizer()
    register_hash_shuffle(_is_selected)
    register_merge(_is_selected)
    register_partitioning_checks(_is_selected)
    _patch_key_suffixes()
    _patch_bag()
