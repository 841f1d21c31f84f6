"""Keeps Dask's planner from separating a group-by's transform from its input's rows and columns."""

from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr import _concat, _expr, _groupby, _indexing, _merge
from dask.dataframe.dask_expr._cumulative import CumulativeAggregations
from dask.dataframe.dask_expr._expr import Blockwise, Elemwise, Filter, Isin, MaybeAlignPartitions
from dask.dataframe.dask_expr._groupby import GroupByCumulative

from coflow.dask._transform import keeps_rows


def _list_row_sources(expressions: Any, has_input_rows: Callable[[Any], bool]) -> list[Any]:
    """Returns the nodes whose partitions `expressions` have, through blockwise steps."""
    sources, visited_names, pending = [], set(), list(expressions)
    while pending:
        node = pending.pop()
        if node._name in visited_names or node.ndim == 0:
            continue
        visited_names.add(node._name)
        if has_input_rows(node) or isinstance(node, Isin):
            pending.append(node.frame)
        elif isinstance(node, (Blockwise, CumulativeAggregations)) and node.dependencies():
            pending += node.dependencies()
        else:
            sources.append(node)
    return sources


def _is_row_wise(predicate: Any, frame: Any) -> bool:
    """Whether the value of `predicate` for a row of `frame` is independent of its other rows."""
    visited_names, pending = {frame._name}, [predicate]
    while pending:
        node = pending.pop()
        if node._name in visited_names:
            continue
        visited_names.add(node._name)
        if isinstance(node, (Elemwise, Filter, MaybeAlignPartitions)):
            pending += node.dependencies()
        elif any(ancestor._name == frame._name for ancestor in node.walk()):
            return False
    return True


def register_planner_checks(uses_coflow: Callable[[Any], bool]) -> None:
    are_builtin_co_aligned = _expr.are_co_aligned
    check_builtin_dependents = _expr._check_dependents_are_predicates

    def has_input_rows(node: Any) -> bool:
        return (keeps_rows(node) or isinstance(node, GroupByCumulative)) and uses_coflow(node)

    # Dask shuffles the operands that are not co-aligned by label, which reorders their rows.
    def are_co_aligned(*expressions: Any) -> bool:
        if are_builtin_co_aligned(*expressions):
            return True
        return any(map(uses_coflow, expressions)) and bool(
            are_builtin_co_aligned(*_list_row_sources(expressions, has_input_rows))
        )

    # Dask moves the filter `parent` below `frame`, and evaluates its predicate on that input.
    def check_dependents(frame: Any, names: Any, parent: Any, *args: Any, **kwargs: Any) -> bool:
        if not check_builtin_dependents(frame, names, parent, *args, **kwargs):
            return False
        return _is_row_wise(parent, frame) or not uses_coflow(parent)

    # Dask projects only the first operand, and then combines a series with a frame.
    def restrict_projection(node_class: Any) -> None:
        simplify_builtin = node_class._simplify_up

        def simplify(node: Any, parent: Any, dependents: Any) -> Any:
            frame_count = sum(operand.ndim == 2 for operand in node.dependencies())
            if isinstance(parent, _expr.Projection) and frame_count > 1 and uses_coflow(node):
                return None
            return simplify_builtin(node, parent, dependents)

        node_class._simplify_up = simplify

    for node_class in (
        MaybeAlignPartitions,
        _expr.Fillna,
        _expr.Mask,
        _expr.MethodOperator,
        _expr.Where,
    ):
        restrict_projection(node_class)
    for module in (_concat, _expr, _groupby, _indexing, _merge):
        module.are_co_aligned = are_co_aligned
    _expr._check_dependents_are_predicates = check_dependents
