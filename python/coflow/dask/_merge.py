"""Plans a merge as Dask does for P2P, with a shuffle of each side in place of its hash join."""

import functools
from collections.abc import Callable
from typing import Any

import numpy
import pandas
from dask.dataframe.dask_expr._merge import BlockwiseMerge, HashJoinP2P, Merge
from dask.dataframe.dask_expr._shuffle import (
    AssignPartitioningIndex,
    Shuffle,
    _is_numeric_cast_type,
)

from coflow.dask._frames import list_levels

_OUTPUT_COLUMN = "_partitions"


def _select_keys(frame: Any, keys: list[Any], uses_index: bool) -> Any:
    """`keys` has the indexes of levels if `uses_index`, and otherwise column or level names."""
    levels = list_levels(frame.index)

    def get_values(key: Any) -> Any:
        if uses_index:
            return levels[key]
        return frame[key] if key in frame.columns else levels[frame.index.names.index(key)]

    return pandas.DataFrame(
        {index: get_values(key).array for index, key in enumerate(keys)}, index=frame.index
    )


class AssignMergePartition(AssignPartitioningIndex):
    """Dask hashes a key as a number only if its meta is numeric; unknown categories are not."""

    @staticmethod
    def operation(
        frame: Any, keys: list[Any], column: str, output_count: int, meta: Any, uses_index: bool
    ) -> Any:
        meta_dtypes = _select_keys(meta, keys, uses_index).dtypes
        dtypes = {
            key: numpy.float64 for key, dtype in meta_dtypes.items() if _is_numeric_cast_type(dtype)
        }
        values = _select_keys(frame, keys, uses_index).astype(dtypes, errors="ignore")
        # Given values instead of labels, this converts each key whose actual dtype is numeric.
        return AssignPartitioningIndex.operation(frame, values, column, output_count, meta, False)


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
    assignment = AssignMergePartition(
        frame, keys, _OUTPUT_COLUMN, join.npartitions, frame._meta, uses_index
    )
    shuffle = Shuffle(
        assignment,
        _OUTPUT_COLUMN,
        join.npartitions,
        method=method,
        original_partitioning_index=labels,
    )
    return shuffle[list(frame.columns)]


def register_merge(method: str, is_selected: Callable[[str | None], bool]) -> None:
    lower_builtin = Merge._lower
    is_builtin_broadcast_join = Merge.is_broadcast_join.func

    def substitute_p2p(merge: Any) -> Any:
        if not is_selected(merge.shuffle_method):
            return merge
        return merge.substitute_parameters({"shuffle_method": "p2p"})

    def lower_merge(merge: Any) -> Any:
        # For other methods Dask omits the shuffle of a side that it takes for partitioned by the
        # key, although that side can have other hashes or have been repartitioned.
        join = lower_builtin(substitute_p2p(merge))
        if not (is_selected(merge.shuffle_method) and isinstance(join, HashJoinP2P)):
            return join
        left = _shuffle_input(join, join.left, join.shuffle_left_on, join.left_index, method)
        right = _shuffle_input(join, join.right, join.shuffle_right_on, join.right_index, method)
        return BlockwiseMerge(left, right, **merge.kwargs)

    Merge._lower = lower_merge
    # Dask considers a broadcast join only for the methods that it knows.
    Merge.is_broadcast_join = functools.cached_property(
        lambda merge: is_builtin_broadcast_join(substitute_p2p(merge))
    )
    Merge.is_broadcast_join.__set_name__(Merge, "is_broadcast_join")
