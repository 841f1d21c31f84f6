"""Returns each row of a group-by's `transform` or `shift` to the partition of its input row.

Dask combines two frames with unknown divisions partition by partition, as in
`frame.value - frame.groupby("key").value.transform("mean")`, even if one has been shuffled.
The rows of an `apply` return only in such a combination, since its function chooses their order.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy
import pandas
from dask.dataframe.core import apply_and_enforce
from dask.dataframe.dask_expr._expr import (
    Blockwise,
    Expr,
    Filter,
    MaybeAlignPartitions,
    Partitions,
)
from dask.dataframe.dask_expr._groupby import GroupByApply, GroupByShift, GroupByTransform
from dask.dataframe.dask_expr._shuffle import BaseSetIndexSortValues, RearrangeByColumn, Shuffle
from dask.dataframe.dask_expr._util import LRU
from dask.task_spec import Alias, Task, TaskRef
from dask.tokenize import tokenize

# An origin is the index of a row's input partition, followed by this many bits of its position.
_POSITION_BIT_COUNT = 40
_NO_ORIGIN = -1
_ORIGIN_COLUMN = "_coflow_origin"
_OUTPUT_COLUMN = "_partitions"
_PARTITIONWISE_CLASSES = (Blockwise, MaybeAlignPartitions)
# Without it, each transform of a chain would double the time of the lowering.
_final_divisions_by_name = LRU(256)


class AssignOrigins(Blockwise):
    """Adds a last column with the origins."""

    _parameters = ["frame"]
    _preserves_partitioning_information = True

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


class AssignMissingOrigins(AssignOrigins):
    """Keeps the rows without an origin, such as a group's scalar, in their partition and order."""

    @staticmethod
    def operation(frame: Any, partition_index: int = 0) -> Any:
        origins = frame[_ORIGIN_COLUMN].to_numpy()
        defaults = AssignOrigins.operation(frame[[]], partition_index)[_ORIGIN_COLUMN].to_numpy()
        origins = numpy.where(origins == _NO_ORIGIN, defaults, origins)
        return _assign_outputs(frame.iloc[:, :-2], origins)


def _split_origins(frame: Any, by: Any, meta: Any) -> tuple[Any, Any, Any]:
    """Returns the rows, the keys and the origins in the order of the group-by's input."""
    origins = frame.iloc[:, -1].to_numpy()
    order = origins.argsort()
    by = [key.take(order) if isinstance(key, pandas.Series) else key for key in by]
    return _drop_origins(frame, meta).take(order), by, origins[order]


def _transform_with_origins(
    function: Any, metas: tuple[Any, Any], frame: Any, by: Any, /, **options: Any
) -> Any:
    """`metas` are those of the input and the result of `function`, which lack the origins."""
    input_meta, result_meta = metas
    frame, by, origins = _split_origins(frame, by, input_meta)
    rows = apply_and_enforce(frame, by, _func=function, _meta=result_meta, **options)
    if len(rows) == 0:  # pandas can return no rows if all keys are null.
        rows = rows.reindex(frame.index)
    return _assign_outputs(rows, origins)


def _find_positions(labels: Any, result: Any, meta: Any) -> Any:
    """Returns the positions in `labels` of the rows of `result`, or None if it has other rows."""
    if not isinstance(result, (pandas.Series, pandas.DataFrame)) or result.ndim != meta.ndim:
        return None
    if result.index.equals(labels):
        return numpy.arange(len(labels))
    if result.index.nlevels != labels.nlevels or not result.index.isin(labels).all():
        return None
    if not labels.is_unique:
        raise ValueError(
            "the result of a group-by's apply cannot be aligned with another frame, because its "
            "function reorders or selects rows with duplicate index labels; set a unique index"
        )
    return labels.get_indexer(result.index)


def _apply_with_origins(
    function: Any, metas: tuple[Any, Any], frame: Any, by: Any, /, **options: Any
) -> Any:
    """Like `_transform_with_origins`, for a function that can return any rows of a group."""
    input_meta, result_meta = metas
    frame, by, origins = _split_origins(frame, by, input_meta)
    group_function = function.keywords["func"]
    calls = []

    def record_call(group: Any, /, *arguments: Any, **keywords: Any) -> Any:
        labels = group.index
        calls.append((labels, group_function(group, *arguments, **keywords)))
        return calls[-1][1]

    rows = function(frame, by, **options, func=record_call)
    # pandas calls the function in the order of the groups' numbers. Dropped rows have none.
    group_options = {name: options[name] for name in ("observed", "dropna") if name in options}
    numbers = frame.groupby(by, **group_options).ngroup().to_numpy()
    origins = origins[numbers.argsort(kind="stable")]
    results = []
    result_origins: list[Any] = []
    for labels, result in calls:
        group_origins, origins = origins[: len(labels)], origins[len(labels) :]
        if result is None:
            continue
        positions = _find_positions(labels, result, result_meta)
        results.append(result)
        if positions is None:
            result_origins = []
            break
        result_origins.append(group_origins[positions])
    if result_origins:
        rows = pandas.concat(results)
    rows = apply_and_enforce(_func=lambda: rows, _meta=result_meta)
    return _assign_outputs(
        rows, numpy.concatenate(result_origins or [numpy.full(len(rows), _NO_ORIGIN)])
    )


class AlignedApply(GroupByApply):
    """An `apply` whose result is combined with another frame."""


class RestoreOrder(Blockwise):
    _parameters = ["frame", "meta"]

    @staticmethod
    def operation(frame: Any, meta: Any) -> Any:
        return _drop_origins(frame.sort_values(_ORIGIN_COLUMN, kind="stable"), meta)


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


class AssignOutputs(Blockwise):
    _parameters = ["frame", "origins"]

    @staticmethod
    def operation(frame: Any, origins: Any) -> Any:
        return _assign_outputs(frame, origins.to_numpy())


def _return_rows(rows: Any, partition_count: int, method: str | None) -> Any:
    """The key's name keeps the shuffle from counting as a duplicate of that of a `set_index`."""
    return Shuffle(
        rows,
        _OUTPUT_COLUMN,
        partition_count,
        method=method,
        original_partitioning_index=_ORIGIN_COLUMN,
    )


def restore_rows(result: Any, frame: Any) -> Any:
    """Returns the rows of `result`, an operation on `frame` shuffled by label, to their origins."""
    origins = RearrangeByColumn(
        AssignOrigins(frame)[[_ORIGIN_COLUMN]], None, result.npartitions, index_shuffle=True
    )[_ORIGIN_COLUMN]
    origins = Filter(origins, result.predicate) if isinstance(result, Filter) else origins
    rows = _return_rows(AssignOutputs(result, origins), result.npartitions, None)
    return RestoreOrder(rows[rows.columns[:-1]], result._meta)


def _find_final_divisions(frame: Any) -> Any:
    """`set_index` samples its quantiles again once its input has been lowered."""
    if not any(True for _ in frame.find_operations(BaseSetIndexSortValues)):
        return frame.divisions
    if frame._name not in _final_divisions_by_name:
        _final_divisions_by_name[frame._name] = frame.lower_completely().divisions
    return _final_divisions_by_name[frame._name]


def keeps_rows(group_by: Any) -> bool:
    """A median is a subclass of a shift, and a shift by `freq` changes the index."""
    is_shift = type(group_by) is GroupByShift and group_by.operand("kwargs").get("freq") is None
    return is_shift or isinstance(group_by, GroupByTransform)


def may_return_input_rows(node: Any) -> bool:
    return (
        type(node) is GroupByApply
        and not node.group_keys
        and callable(node.func)
        and not node.known_divisions
    )


def _list_sources(combination: Any) -> list[Any]:
    """Returns the nodes whose partitions `combination` combines, through blockwise ones."""
    nodes, pending = {}, [combination]
    while pending:
        node = pending.pop()
        if node._name not in nodes and node.ndim > 0:
            nodes[node._name] = node
            pending += node.dependencies() if isinstance(node, _PARTITIONWISE_CLASSES) else []
    return [
        node
        for node in nodes.values()
        if not isinstance(node, _PARTITIONWISE_CLASSES) or not node.dependencies()
    ]


def align_applies(combination: Any) -> Any:
    sources = _list_sources(combination)
    applies = list(filter(may_return_input_rows, sources))
    others = [node for node in sources if not may_return_input_rows(node)]
    # Applies of the same groups have the same partitions, as has a source that derives from one.
    if not others and len({tokenize(node.frame._name, node.by) for node in applies}) == 1:
        return combination
    ancestors = {node._name for other in others for node in other.find_operations(GroupByApply)}
    replacements = {
        node._name: AlignedApply(*node.operands) for node in applies if node._name not in ancestors
    }

    def replace_node(node: Any) -> Any:
        if not isinstance(node, Expr) or node.ndim == 0:
            return node
        if node._name not in replacements and isinstance(node, _PARTITIONWISE_CLASSES):
            replacements[node._name] = type(node)(*map(replace_node, node.operands))
        return replacements.get(node._name, node)

    return replace_node(combination) if replacements else combination


def register_transform(uses_coflow: Callable[[Any], bool]) -> None:
    lower_builtin = GroupByApply._lower
    compute_builtin_divisions = GroupByApply._divisions
    find_builtin_claims = GroupByApply.unique_partition_mapping_columns_from_shuffle.func

    def is_aligned(group_by: Any) -> bool:
        return keeps_rows(group_by) and uses_coflow(group_by)

    def find_claims(group_by: Any) -> Any:
        has_input_partitions = is_aligned(group_by) or isinstance(group_by, AlignedApply)
        return set() if has_input_partitions else find_builtin_claims(group_by)

    def lower_group_by(group_by: Any) -> Any:
        is_apply = isinstance(group_by, AlignedApply)
        if not is_apply and not (is_aligned(group_by) and group_by.need_to_shuffle):
            return lower_builtin(group_by)
        frame, meta = group_by.frame, group_by._meta
        with_origins = group_by.substitute_parameters({"frame": AssignOrigins(frame), "meta": meta})
        # Unlike the lowered function of a shift, `grp_func` does not sort the rows by label.
        function = functools.partial(
            _apply_with_origins if is_apply else _transform_with_origins,
            group_by.grp_func,
            (frame._meta, meta),
        )
        rows = lower_builtin(with_origins).substitute_parameters(
            {"dask_func": function, "meta": _assign_outputs(meta, numpy.empty(0, "int64"))}
        )
        if is_apply:
            rows = AssignMissingOrigins(rows)
        if with_origins.need_to_shuffle:
            rows = _return_rows(rows, frame.npartitions, group_by.shuffle_method)
        divisions = _find_final_divisions(frame) if group_by.known_divisions else group_by.divisions
        return RestoreDivisions(RestoreOrder(rows[rows.columns[:-1]], meta), divisions)

    GroupByApply._lower = lower_group_by
    GroupByApply._divisions = lambda group_by: (
        group_by.frame.divisions if is_aligned(group_by) else compute_builtin_divisions(group_by)
    )
    claims = functools.cached_property(find_claims)
    claims.__set_name__(GroupByApply, "unique_partition_mapping_columns_from_shuffle")
    GroupByApply.unique_partition_mapping_columns_from_shuffle = claims
