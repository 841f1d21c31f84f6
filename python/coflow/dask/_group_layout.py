"""Aligns frames by label if a group-by's `apply` has moved the rows of only some of them.

`_transform` returns the rows of an `apply` that is directly combined with another frame. That is
impossible once the result has been persisted or optimized, or has passed a step that is not
blockwise. A *layout* names what has placed a frame's rows: the keys of applies, or their labels.
"""

from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._collection import FrameBase, new_collection
from dask.dataframe.dask_expr._expr import (
    AssignAlign,
    Blockwise,
    Expr,
    FillnaAlign,
    FilterAlign,
    Map,
    MapAlign,
    MaskAlign,
    MaybeAlignPartitions,
    OpAlignPartitions,
    UFuncAlign,
    WhereAlign,
)
from dask.dataframe.dask_expr._groupby import GroupByApply
from dask.dataframe.dask_expr._shuffle import RearrangeByColumn
from dask.task_spec import Alias
from dask.tokenize import tokenize

from coflow.dask._transform import align_applies, may_return_input_rows, restore_rows

Layout = tuple[str, ...]

_LABEL_LAYOUT: Layout = ("labels",)
# Dask's other combinations shuffle operands with unknown divisions by label themselves.
_PARTITIONWISE_CLASSES = (OpAlignPartitions, UFuncAlign)
# Their results have rows of the first operand only, in its order.
_ROW_KEEPING_CLASSES = (AssignAlign, FillnaAlign, FilterAlign, MaskAlign, WhereAlign)


class WithLayout(Expr):
    """Keeps a layout through lowering and fusion."""

    _parameters = ["frame", "layout"]

    @property
    def _meta(self) -> Any:
        return self.frame._meta

    def _divisions(self) -> Any:
        return self.frame.divisions

    def _task(self, name: Any, index: int) -> Any:
        return Alias(name, (self.frame._name, index))


class RequireUniqueLabels(Blockwise):
    """pandas pairs rows with one label by their order, which an `apply` has changed."""

    _parameters = ["frame"]

    @staticmethod
    def operation(frame: Any) -> Any:
        if not frame.index.is_unique:
            raise ValueError(
                "the result of a group-by's apply has duplicate index labels, so it can be aligned "
                "with another frame only directly, before any persist; or set a unique index"
            )
        return frame


def _get_apply_layout(node: Any) -> Layout:
    if not may_return_input_rows(node) or node.npartitions == 1 or not node.need_to_shuffle:
        return ()
    # Once simplified, a key's expression is the same for all projections of the frame.
    keys = (
        node.frame[key]
        if not isinstance(key, Expr) and node.frame.ndim == 2 and key in node.frame.columns
        else key
        for key in node.by
    )
    return (tokenize([key.simplify()._name if isinstance(key, Expr) else key for key in keys]),)


def _list_frames(node: Any) -> list[Any]:
    return [operand for operand in node.dependencies() if operand.ndim > 0]


def _needs_label_shuffle(combination: Any, layouts: list[Layout]) -> bool:
    if not any(layouts) or combination.npartitions == 1 or combination.known_divisions:
        return False
    return len(set(layouts)) > 1 or not isinstance(combination, _PARTITIONWISE_CLASSES)


def _list_layouts(nodes: list[Any]) -> list[Layout]:
    layout_by_name: dict[str, Layout] = {}

    def find_layout(node: Any) -> Layout:
        if node._name not in layout_by_name:
            layout_by_name[node._name] = compute_layout(node)
        return layout_by_name[node._name]

    def compute_layout(node: Any) -> Layout:
        if isinstance(node, WithLayout):
            return tuple(node.operand("layout"))
        if layout := _get_apply_layout(node):
            return layout
        if isinstance(node, (*_ROW_KEEPING_CLASSES, Map, MapAlign)):
            return find_layout(node.frame)
        is_combination = isinstance(node, MaybeAlignPartitions)
        frames = _list_frames(align_applies(node) if is_combination else node)
        layouts = list(map(find_layout, frames))
        if is_combination and _needs_label_shuffle(node, layouts):
            return _LABEL_LAYOUT
        return tuple(sorted(set().union(*layouts)))

    return [find_layout(node) if _has_apply(node) else () for node in nodes]


def _has_apply(expression: Any) -> bool:
    return any(True for _ in expression.find_operations((WithLayout, GroupByApply)))


def _shuffle_by_label(combination: Any, layout_by_name: dict[str, Layout]) -> Any:
    partition_count = max(frame.npartitions for frame in _list_frames(combination))

    def shuffle_operand(operand: Any) -> Any:
        if not isinstance(operand, Expr) or operand._name not in layout_by_name:
            return operand
        if operand.npartitions == 1 and operand.ndim < combination.ndim:  # It is broadcast.
            return operand
        shuffled = RearrangeByColumn(operand, None, partition_count, index_shuffle=True)
        return RequireUniqueLabels(shuffled) if layout_by_name[operand._name] else shuffled

    return type(combination)(*map(shuffle_operand, combination.operands))


def _keep_order(combination: Any, lower_builtin: Callable[[Any], Any]) -> Any:
    """Dask shuffles all operands by label, after which a shift would take other rows."""
    frame = combination.frame
    (layout,) = _list_layouts([frame])
    result = lower_builtin(align_applies(combination))
    if not isinstance(result.frame, RearrangeByColumn) or result.frame._name == frame._name:
        return result
    result = restore_rows(result, result.frame.frame)
    return WithLayout(result, layout) if layout else result


def _rebuild_with_layout(futures: Any, layout: Layout, rebuild: Any, *args: Any, **kw: Any) -> Any:
    return new_collection(WithLayout(rebuild(futures, *args, **kw).expr, layout))


def register_group_layout(uses_coflow: Callable[[Any], bool]) -> None:
    lower_group_by = GroupByApply._lower
    get_builtin_rebuild = FrameBase.__dask_postpersist__

    def is_tracked(expression: Any) -> bool:
        return any(True for _ in expression.find_operations(WithLayout)) or uses_coflow(expression)

    def lower_with_layout(group_by: Any) -> Any:
        layout = _get_apply_layout(group_by) if uses_coflow(group_by) else ()
        lowered = lower_group_by(group_by)
        return WithLayout(lowered, layout) if layout else lowered

    def get_rebuild(collection: Any) -> Any:
        rebuild, arguments = get_builtin_rebuild(collection)
        expression = collection.expr
        (layout,) = _list_layouts([expression]) if is_tracked(expression) else [()]
        if not layout or expression.ndim == 0 or expression.known_divisions:
            return rebuild, arguments
        return _rebuild_with_layout, (layout, rebuild, *arguments)

    def replace_lowering(node_class: Any) -> None:
        lower_builtin = node_class._lower

        def lower_combination(combination: Any) -> Any:
            if not is_tracked(combination):
                return lower_builtin(combination)
            if isinstance(combination, _ROW_KEEPING_CLASSES):
                return _keep_order(combination, lower_builtin)
            combination = align_applies(combination)
            frames = _list_frames(combination)
            layouts = _list_layouts(frames)
            if not _needs_label_shuffle(combination, layouts):
                return lower_builtin(combination)
            if isinstance(combination, _PARTITIONWISE_CLASSES):
                names = (frame._name for frame in frames)
                combination = _shuffle_by_label(combination, dict(zip(names, layouts)))
            return WithLayout(lower_builtin(combination), _LABEL_LAYOUT)

        node_class._lower = lower_combination

    for node_class in (MaybeAlignPartitions, *_PARTITIONWISE_CLASSES):
        replace_lowering(node_class)
    GroupByApply._lower = lower_with_layout
    FrameBase.__dask_postpersist__ = get_rebuild
