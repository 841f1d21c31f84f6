"""Returns each row of a group-by's `transform` or `shift` to the partition of its input row.

Dask combines two frames with unknown divisions partition by partition, as in
`frame.value - frame.groupby("key").value.transform("mean")`, even if one has been shuffled.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy
from dask.dataframe.core import apply_and_enforce
from dask.dataframe.dask_expr._expr import Blockwise, Expr, Partitions
from dask.dataframe.dask_expr._groupby import GroupByApply, GroupByShift, GroupByTransform
from dask.dataframe.dask_expr._shuffle import Shuffle
from dask.task_spec import Alias, Task, TaskRef

# An origin is the index of a row's input partition, followed by this many bits of its position.
_POSITION_BIT_COUNT = 40
_ORIGIN_COLUMN = "_coflow_origin"
_OUTPUT_COLUMN = "_partitions"


class AssignOrigins(Blockwise):
    """Adds a last column with the origins."""

    _parameters = ["frame"]

    @staticmethod
    def operation(frame: Any, partition_index: int = 0) -> Any:
        frame = frame.to_frame("_coflow_value") if frame.ndim == 1 else frame
        positions = numpy.arange(len(frame), dtype="int64")
        return frame.assign(
            **{_ORIGIN_COLUMN: positions + (partition_index << _POSITION_BIT_COUNT)}
        )

    def _task(self, name: Any, index: int) -> Task:
        return Task(name, self.operation, TaskRef((self.frame._name, index)), index)


def _drop_origins(frame: Any, meta: Any) -> Any:
    """The inverse of `AssignOrigins`, whose input had `meta`."""
    if meta.ndim == 1:
        return frame.iloc[:, 0].rename(meta.name)
    return frame.iloc[:, :-1].set_axis(meta.columns, axis=1)


def _assign_outputs(rows: Any, origins: Any) -> Any:
    rows = rows.to_frame() if rows.ndim == 1 else rows
    rows = rows.set_axis([str(index) for index in range(rows.shape[1])], axis=1)
    return rows.assign(**{_ORIGIN_COLUMN: origins, _OUTPUT_COLUMN: origins >> _POSITION_BIT_COUNT})


def _apply_with_origins(
    function: Any, metas: tuple[Any, Any], is_shift: bool, frame: Any, by: Any, /, **options: Any
) -> Any:
    """`metas` are those of the input and the result of `function`, which lack the origins."""
    input_meta, result_meta = metas
    origins = frame.iloc[:, -1]
    if is_shift:  # Dask sorts the rows in the same way.
        origins = origins.sort_index()
    frame = _drop_origins(frame, input_meta)
    rows = apply_and_enforce(frame, by, _func=function, _meta=result_meta, **options)
    if len(rows) == 0:  # pandas can return no rows if all keys are null.
        rows = rows.reindex(origins.index)
    return _assign_outputs(rows, origins.to_numpy())


class RestoreOrder(Blockwise):
    _parameters = ["frame", "meta"]

    @staticmethod
    def operation(frame: Any, meta: Any) -> Any:
        return _drop_origins(frame.sort_values(_ORIGIN_COLUMN), meta)


class RestoreDivisions(Expr):
    """Dask's `SetDivisions` would keep all divisions in a selection of its partitions."""

    _parameters = ["frame", "input_divisions"]

    @property
    def _meta(self) -> Any:
        return self.frame._meta

    def _divisions(self) -> Any:
        return self.operand("input_divisions")

    def _task(self, name: Any, index: int) -> Any:
        return Alias(name, (self.frame._name, index))

    def _simplify_up(self, parent: Any, dependents: Any) -> Any:
        if not isinstance(parent, Partitions):
            return None
        return RestoreDivisions(Partitions(self.frame, parent.partitions), parent.divisions)


def _keeps_rows(group_by: Any) -> bool:
    """A median is a subclass of a shift, and a shift by `freq` changes the index."""
    is_shift = type(group_by) is GroupByShift and group_by.operand("kwargs").get("freq") is None
    return is_shift or isinstance(group_by, GroupByTransform)


def register_transform(uses_coflow: Callable[[Any], bool]) -> None:
    lower_builtin = GroupByApply._lower
    compute_builtin_divisions = GroupByApply._divisions
    find_builtin_claims = GroupByApply.unique_partition_mapping_columns_from_shuffle.func

    def is_aligned(group_by: Any) -> bool:
        return _keeps_rows(group_by) and uses_coflow(group_by)

    def find_claims(group_by: Any) -> Any:
        return set() if is_aligned(group_by) else find_builtin_claims(group_by)

    def lower_group_by(group_by: Any) -> Any:
        if not is_aligned(group_by) or not group_by.need_to_shuffle:
            return lower_builtin(group_by)
        frame, meta = group_by.frame, group_by._meta
        rows = lower_builtin(
            group_by.substitute_parameters({"frame": AssignOrigins(frame), "meta": meta})
        )
        is_shift = isinstance(group_by, GroupByShift)
        function = functools.partial(
            _apply_with_origins, rows.dask_func, (frame._meta, meta), is_shift
        )
        rows = rows.substitute_parameters(
            {"dask_func": function, "meta": _assign_outputs(meta, numpy.empty(0, "int64"))}
        )
        shuffle = Shuffle(rows, _OUTPUT_COLUMN, frame.npartitions, method=group_by.shuffle_method)
        return RestoreDivisions(RestoreOrder(shuffle[rows.columns[:-1]], meta), group_by.divisions)

    GroupByApply._lower = lower_group_by
    GroupByApply._divisions = lambda group_by: (
        group_by.frame.divisions if is_aligned(group_by) else compute_builtin_divisions(group_by)
    )
    claims = functools.cached_property(find_claims)
    claims.__set_name__(GroupByApply, "unique_partition_mapping_columns_from_shuffle")
    GroupByApply.unique_partition_mapping_columns_from_shuffle = claims
