"""Plans a merge as Dask does for P2P, with a shuffle of each side in place of its hash join."""

import functools
from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._merge import BlockwiseMerge, BroadcastJoin, HashJoinP2P, Merge
from dask.dataframe.dask_expr._repartition import Repartition
from dask.dataframe.dask_expr._shuffle import _contains_index_name

from coflow.dask._hash_shuffle import shuffle_by_keys
from coflow.dask._values import METHOD_NAME


class CoflowMerge(BlockwiseMerge):
    """Merges the partitions of one index, or each partition with a side that has only one."""

    def _divisions(self) -> Any:
        divisions = super()._divisions()
        return divisions if self._is_index_preserved() else (None,) * len(divisions)

    def _is_index_preserved(self) -> bool:
        if bool(self.left_index) != bool(self.right_index):
            # The result has the other side's index, which is null for a row without a match.
            return self.how not in ("outer", "left" if self.left_index else "right")
        # pandas gives the result a new index if either key is a column.
        return bool(self.left_index) or (
            _contains_index_name(self.left._meta, self.left_on)
            and _contains_index_name(self.right._meta, self.right_on)
        )


class CoflowBroadcastJoin(BroadcastJoin):
    shuffle_method = METHOD_NAME

    def _divisions(self) -> Any:
        divisions = super()._divisions()
        # If pandas joins an index with a column, the result has the index of that column's side.
        return divisions if self.left_index and self.right_index else (None,) * len(divisions)


def _merge_partitions(merge: Any, left: Any, right: Any) -> Any:
    return CoflowMerge(left, right, **merge.kwargs, shuffle_method=METHOD_NAME)


def _select_levels(merge: Any, frame: Any) -> list[int]:
    """pandas joins two indexes on their common names if one has several levels and they differ."""
    names = frame._meta.index.names
    left_names, right_names = merge.left._meta.index.names, merge.right._meta.index.names
    common_names = [name for name in left_names if name is not None and name in right_names]
    if merge.left_index and merge.right_index and left_names != right_names and common_names:
        return [names.index(name) for name in common_names]
    return list(range(len(names)))


def _shuffle_input(join: Any, frame: Any, keys: Any, uses_index: bool) -> Any:
    labels = keys if isinstance(keys, list) else [keys]
    keys = _select_levels(join, frame) if uses_index else labels
    return shuffle_by_keys(
        frame,
        keys,
        uses_index,
        join.npartitions,
        method=METHOD_NAME,
        original_partitioning_index=labels,
    )


def _avoid_hashed_broadcast(merge: Any) -> Any:
    """Except in an inner join, a broadcast of several partitions matches them by Dask's hash."""
    side = merge.broadcast_side
    if side == "left" and merge.how == "leftsemi":
        return merge.substitute_parameters({"broadcast": False})
    single_partition = Repartition(merge.operand(side), new_partitions=1)
    inputs = {"left": merge._bcast_left, "right": merge._bcast_right, side: single_partition}
    return _merge_partitions(merge, inputs["left"], inputs["right"])


def register_merge(is_selected: Callable[[str | None], bool]) -> None:
    lower_builtin = Merge._lower
    is_builtin_broadcast_join = Merge.is_broadcast_join.func

    def substitute_p2p(merge: Any) -> Any:
        if not is_selected(merge.shuffle_method):
            return merge
        return merge.substitute_parameters({"shuffle_method": "p2p"})

    def lower_merge(merge: Any) -> Any:
        join = lower_builtin(substitute_p2p(merge))
        if isinstance(join, BroadcastJoin) and merge.how != "inner":
            # Dask shuffles the broadcast side with the default method.
            if is_selected(merge.shuffle_method) or is_selected(None):
                return _avoid_hashed_broadcast(merge)
        if not is_selected(merge.shuffle_method):
            return join
        if isinstance(join, BroadcastJoin):
            return CoflowBroadcastJoin(*join.operands)
        left, right = join.left, join.right
        if isinstance(join, HashJoinP2P):
            left = _shuffle_input(join, left, join.shuffle_left_on, join.left_index)
            right = _shuffle_input(join, right, join.shuffle_right_on, join.right_index)
        return _merge_partitions(merge, left, right)

    Merge._lower = lower_merge
    # Dask considers a broadcast join only for the methods that it knows.
    Merge.is_broadcast_join = functools.cached_property(
        lambda merge: is_builtin_broadcast_join(substitute_p2p(merge))
    )
    Merge.is_broadcast_join.__set_name__(Merge, "is_broadcast_join")
