"""Makes every operation of a query that uses coflow shuffle its input, whatever that input claims.

Dask omits the shuffle of a merge or a group-by if its input claims to be partitioned by the key
(`unique_partition_mapping_columns_from_shuffle`). A claim does not name its hash, and Dask also
makes it for broadcast joins and overwritten columns. See journal/dask-partitioning.md.
"""

from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._expr import Expr
from dask.dataframe.dask_expr._groupby import GroupByApply, _contains_index_name
from dask.dataframe.dask_expr._merge import Merge
from dask.dataframe.dask_expr._reductions import ApplyConcatApply
from dask.dataframe.dask_expr._shuffle import ShuffleBase


def _get_method(node: Any) -> Any:
    """Returns None for the default method, and for a node that has no method."""
    name = "method" if isinstance(node, ShuffleBase) else "shuffle_method"
    # `getattr` of an instance would also find a column of that name.
    return node.operand(name) if name in node._parameters else getattr(type(node), name, None)


def _is_grouped_by_divisions(group_by: Any) -> bool:
    frame = group_by.frame
    return all(division is not None for division in frame.divisions) and any(
        _contains_index_name(frame._meta.index.name, key) for key in group_by.by
    )


def register_partitioning_checks(is_selected: Callable[[str | None], bool]) -> None:
    """Wraps all three readers of a claim. None is cached, because the default method can change."""
    is_builtin_partitioned = Merge._on_condition_already_partitioned
    needs_builtin_reduction_shuffle = ApplyConcatApply.need_to_shuffle.func
    needs_builtin_apply_shuffle = GroupByApply.need_to_shuffle.func

    def uses_coflow(expression: Any) -> bool:
        methods = {_get_method(node) for node in expression.find_operations(Expr)}
        return any(map(is_selected, methods | {None}))

    def is_partitioned(merge: Any, frame: Any, keys: Any) -> bool:
        return is_builtin_partitioned(merge, frame, keys) and not uses_coflow(merge)

    def needs_reduction_shuffle(reduction: Any) -> bool:
        return needs_builtin_reduction_shuffle(reduction) or uses_coflow(reduction)

    def needs_apply_shuffle(group_by: Any) -> bool:
        if uses_coflow(group_by):
            return not _is_grouped_by_divisions(group_by)
        return bool(needs_builtin_apply_shuffle(group_by))

    Merge._on_condition_already_partitioned = is_partitioned
    ApplyConcatApply.need_to_shuffle = property(needs_reduction_shuffle)
    GroupByApply.need_to_shuffle = property(needs_apply_shuffle)
