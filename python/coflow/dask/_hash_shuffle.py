"""Plans a shuffle by the hash of keys as Dask does, but with the hash of `compute_outputs`."""

from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._expr import Blockwise
from dask.dataframe.dask_expr._shuffle import RearrangeByColumn, Shuffle

from coflow.dask._frames import list_levels
from coflow.dask._key_hash import compute_outputs


def _select_keys(frame: Any, keys: Any, uses_index: bool) -> list[Any]:
    if not isinstance(keys, list):
        if keys.ndim == 2:
            return [values for _, values in keys.items()]
        return list_levels(keys)
    levels = list_levels(frame.index)
    if uses_index:
        return [levels[key] for key in keys]
    selected_keys = []
    for key in keys:
        if key in frame.columns:
            selected_keys += _select_keys(frame, frame[key], uses_index=False)
        elif key in frame.index.names:
            selected_keys.append(levels[frame.index.names.index(key)])
        else:  # Dask takes any other label for the index.
            selected_keys += levels
    return selected_keys


class AssignOutputs(Blockwise):
    """Adds `column`, which has the index of each row's output partition.

    `keys` is an expression with the keys' values, or a list. A list has the indexes of levels if
    `uses_index`, and otherwise the names of columns or levels.
    """

    _parameters = ["frame", "keys", "uses_index", "column", "output_count"]
    _preserves_partitioning_information = True

    @staticmethod
    def operation(frame: Any, keys: Any, uses_index: bool, column: str, output_count: int) -> Any:
        if frame.ndim == 1:
            frame = frame.to_frame()
        key_arrays = [values.array for values in _select_keys(frame, keys, uses_index)]
        return frame.assign(**{column: compute_outputs(key_arrays, output_count)})


def shuffle_by_keys(
    frame: Any, keys: Any, uses_index: bool, output_count: int, **shuffle_operands: Any
) -> Any:
    """See `AssignOutputs` for `keys` and `uses_index`."""
    column = "_partitions"
    while column in frame.columns:
        column += "_"
    assignment = AssignOutputs(frame, keys, uses_index, column, output_count)
    shuffle = Shuffle(assignment, column, output_count, **shuffle_operands)
    labels = list(assignment.columns[:-1])
    return shuffle[labels[0] if frame.ndim == 1 else labels]


def register_hash_shuffle(is_selected: Callable[[str | None], bool]) -> None:
    lower_builtin = RearrangeByColumn._lower

    def lower_shuffle(shuffle: Any) -> Any:
        lowered = lower_builtin(shuffle)  # It validates the keys.
        if not is_selected(shuffle.method):
            return lowered
        frame, uses_index = shuffle.frame, bool(shuffle.index_shuffle)
        keys = shuffle._partitioning_index
        if uses_index:
            keys = list(range(getattr(frame._meta, "index", frame._meta).nlevels))
        return shuffle_by_keys(
            frame,
            keys,
            uses_index,
            shuffle.npartitions_out,
            ignore_index=shuffle.ignore_index,
            method=shuffle.method,
            options=shuffle.options,
            original_partitioning_index=shuffle._partitioning_index,
        )

    RearrangeByColumn._lower = lower_shuffle
