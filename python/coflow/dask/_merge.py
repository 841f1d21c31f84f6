"""Plans a merge as Dask does for P2P, with a shuffle of each side in place of its hash join."""

import functools
from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._merge import BlockwiseMerge, BroadcastJoin, HashJoinP2P, Merge
from dask.dataframe.dask_expr._repartition import Repartition
from dask.dataframe.dask_expr._shuffle import ShuffleBase

from coflow.dask._hash_shuffle import shuffle_by_keys


def _select_levels(merge: Any, frame: Any) -> list[int]:
    """pandas joins two indexes on their common names if one has several levels and they differ."""
    names = frame._meta.index.names
    left_names, right_names = merge.left._meta.index.names, merge.right._meta.index.names
    common_names = [name for name in left_names if name is not None and name in right_names]
    if merge.left_index and merge.right_index and left_names != right_names and common_names:
        return [names.index(name) for name in common_names]
    return list(range(len(names)))


def _shuffle_input(join: Any, frame: Any, keys: Any, uses_index: bool, method: str) -> Any:
    labels = keys if isinstance(keys, list) else [keys]
    keys = _select_levels(join, frame) if uses_index else labels
    return shuffle_by_keys(
        frame, keys, uses_index, join.npartitions, method=method, original_partitioning_index=labels
    )


def _avoid_hashed_broadcast(merge: Any) -> Any:
    """Except in an inner join, a broadcast of several partitions matches them by Dask's hash."""
    side = merge.broadcast_side
    if side == "left" and merge.how == "leftsemi":
        return merge.substitute_parameters({"broadcast": False})
    single_partition = Repartition(merge.operand(side), new_partitions=1)
    inputs = {"left": merge._bcast_left, "right": merge._bcast_right, side: single_partition}
    return BlockwiseMerge(inputs["left"], inputs["right"], **merge.kwargs)


def register_merge(method: str, is_selected: Callable[[str | None], bool]) -> None:
    lower_builtin = Merge._lower
    is_builtin_partitioned = Merge._on_condition_already_partitioned
    is_builtin_broadcast_join = Merge.is_broadcast_join.func

    def substitute_p2p(merge: Any) -> Any:
        if not is_selected(merge.shuffle_method):
            return merge
        return merge.substitute_parameters({"shuffle_method": "p2p"})

    def lower_merge(merge: Any) -> Any:
        # For other methods Dask omits the shuffle of a side that it takes for partitioned by the
        # key, although that side can have other hashes or have been repartitioned.
        join = lower_builtin(substitute_p2p(merge))
        if isinstance(join, BroadcastJoin) and merge.how != "inner":
            # Dask shuffles the broadcast side with the default method.
            if is_selected(merge.shuffle_method) or is_selected(None):
                return _avoid_hashed_broadcast(merge)
        if not (is_selected(merge.shuffle_method) and isinstance(join, HashJoinP2P)):
            return join
        left = _shuffle_input(join, join.left, join.shuffle_left_on, join.left_index, method)
        right = _shuffle_input(join, join.right, join.shuffle_right_on, join.right_index, method)
        return BlockwiseMerge(left, right, **merge.kwargs)

    def is_partitioned(merge: Any, frame: Any, keys: Any) -> bool:
        """Dask's hash of the other side need not match the partitions of a shuffle by `method`."""
        return is_builtin_partitioned(merge, frame, keys) and not any(
            is_selected(node.shuffle_method if isinstance(node, Merge) else node.method)
            for node in frame.find_operations((Merge, ShuffleBase))
        )

    Merge._lower = lower_merge
    Merge._on_condition_already_partitioned = is_partitioned
    # Dask considers a broadcast join only for the methods that it knows.
    Merge.is_broadcast_join = functools.cached_property(
        lambda merge: is_builtin_broadcast_join(substitute_p2p(merge))
    )
    Merge.is_broadcast_join.__set_name__(Merge, "is_broadcast_join")
