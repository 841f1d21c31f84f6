"""Decides when an operation of a query that uses coflow can omit its shuffle.

Dask omits it if the input claims to be partitioned by the key
(`unique_partition_mapping_columns_from_shuffle`). A claim does not name its hash, so a merge
ignores it. A group-by needs only that equal keys share a partition, so it trusts the claim, and a
merge makes only those that its plan fulfills. See journal/dask-partitioning.md.
"""

from collections.abc import Callable
from typing import Any

from dask.dataframe.dask_expr._expr import Expr
from dask.dataframe.dask_expr._groupby import GroupByApply, _contains_index_name
from dask.dataframe.dask_expr._merge import BlockwiseMerge, BroadcastJoin, HashJoinP2P, Merge
from dask.dataframe.dask_expr._reductions import ApplyConcatApply
from dask.dataframe.dask_expr._shuffle import ShuffleBase

from coflow.dask._group_layout import register_group_layout
from coflow.dask._planner import register_planner_checks
from coflow.dask._transform import register_transform

_Claim = tuple[Any, ...]


def _get_method(node: Any) -> Any:
    """Returns None for the default method, and for a node that has no method."""
    name = "method" if isinstance(node, ShuffleBase) else "shuffle_method"
    # `getattr` of an instance would also find a column of that name.
    return node.operand(name) if name in node._parameters else getattr(type(node), name, None)


def _convert_to_claim(keys: Any) -> _Claim:
    """Dask's `assign` and `rename` update a claim correctly only if it is a tuple."""
    return tuple(keys) if isinstance(keys, (list, tuple)) else (keys,)


def _get_claims(frame: Any) -> set[_Claim]:
    return set(map(_convert_to_claim, frame.unique_partition_mapping_columns_from_shuffle))


def _find_claims(frame: Any, includes_nulls: bool) -> set[_Claim]:
    """With `includes_nulls`, returns only the claims that also hold for the rows with null keys."""
    claims = _get_claims(frame)
    if not includes_nulls or not claims or isinstance(frame, ShuffleBase):
        return claims
    if isinstance(frame, Merge):
        return claims & _find_merge_claims(frame, includes_nulls)
    # Any other node shuffles, or passes on the claims of its input and may rename them.
    input_claims = _find_claims(frame.frame, includes_nulls)
    if input_claims == _get_claims(frame.frame) or (
        isinstance(frame, (ApplyConcatApply, GroupByApply)) and frame.need_to_shuffle
    ):
        return claims
    return claims & input_claims


def _is_partitioned_by(frame: Any, keys: Any, includes_nulls: bool) -> bool:
    return any(set(claim) <= set(keys) for claim in _find_claims(frame, includes_nulls))


def _has_null_group(node: Any) -> bool:
    """A reduction without `dropna`, such as `drop_duplicates`, takes all nulls for one key."""
    return "dropna" not in node._parameters or node.operand("dropna") not in (None, True)


def _find_side_claims(merge: Any, side: str, other_side: str, includes_nulls: bool) -> set[_Claim]:
    """Returns the keys that partition the rows of `side` when they are joined."""
    frame, keys = merge.operand(side), merge.operand(f"{side}_on")
    # The other side's rows without a match have a null key, in every partition.
    if includes_nulls and merge.how in ("outer", other_side) and merge.left_on != merge.right_on:
        return set()
    if isinstance(merge, BlockwiseMerge) or merge._is_single_partition_broadcast:
        is_broadcast = frame.npartitions < merge.operand(other_side).npartitions
        return set() if is_broadcast else _find_claims(frame, includes_nulls)
    claim = _convert_to_claim(keys)
    if isinstance(merge, BroadcastJoin) or (
        not isinstance(merge, HashJoinP2P) and merge.is_broadcast_join
    ):
        # Lowering can still replace the broadcast with a shuffle, so the claim must hold for both.
        is_repartitioned = not isinstance(merge, BroadcastJoin) and merge.operand("_npartitions")
        if (
            side == merge.broadcast_side
            or is_repartitioned
            or not _is_partitioned_by(frame, claim, includes_nulls)
        ):
            return set()
    return {claim}


def _find_merge_claims(merge: Any, includes_nulls: bool = False) -> set[_Claim]:
    key_pairs = zip(_convert_to_claim(merge.left_on), _convert_to_claim(merge.right_on))
    shared_keys = {left for left, right in key_pairs if left == right and left is not None}
    claims: set[_Claim] = set()
    for side, other_side, suffix in zip(("left", "right"), ("right", "left"), merge.suffixes):
        # Any other label is missing from the result, or names a column of the other side.
        labels = set(merge.operand(side).columns)
        if suffix:
            labels -= set(merge.operand(other_side).columns)
        labels |= shared_keys
        claims.update(
            filter(labels.issuperset, _find_side_claims(merge, side, other_side, includes_nulls))
        )
    return claims


def _are_groups_partitioned(group_by: Any) -> bool:
    frame, keys = group_by.frame, group_by.by
    if not any(isinstance(key, Expr) for key in keys) and _is_partitioned_by(
        frame, keys, _has_null_group(group_by)
    ):
        return True
    return all(division is not None for division in frame.divisions) and any(
        _contains_index_name(frame._meta.index.name, key) for key in keys
    )


def _are_reduced_keys_partitioned(reduction: Any) -> bool:
    keys = _convert_to_claim(reduction.split_by or reduction.frame.columns)
    return _is_partitioned_by(reduction.frame, keys, _has_null_group(reduction))


def register_partitioning_checks(is_selected: Callable[[str | None], bool]) -> None:
    """No replaced property is cached, because the default method can change."""
    is_builtin_partitioned = Merge._on_condition_already_partitioned

    def uses_coflow(expression: Any) -> bool:
        methods = {_get_method(node) for node in expression.find_operations(Expr)}
        return any(map(is_selected, methods | {None}))

    def is_partitioned(merge: Any, frame: Any, keys: Any) -> bool:
        return is_builtin_partitioned(merge, frame, keys) and not uses_coflow(merge)

    def replace_property(node_class: Any, name: str, compute_value: Callable[[Any], Any]) -> None:
        builtin = vars(node_class)[name]
        compute_builtin = builtin.fget if isinstance(builtin, property) else builtin.func

        def get_value(node: Any) -> Any:
            return compute_value(node) if uses_coflow(node) else compute_builtin(node)

        setattr(node_class, name, property(get_value))

    Merge._on_condition_already_partitioned = is_partitioned
    for merge_class in (Merge, BlockwiseMerge):
        replace_property(
            merge_class, "unique_partition_mapping_columns_from_shuffle", _find_merge_claims
        )
    replace_property(
        GroupByApply, "need_to_shuffle", lambda group_by: not _are_groups_partitioned(group_by)
    )
    needs_builtin_shuffle = vars(ApplyConcatApply)["need_to_shuffle"].func
    replace_property(
        ApplyConcatApply,
        "need_to_shuffle",
        lambda node: needs_builtin_shuffle(node) or not _are_reduced_keys_partitioned(node),
    )
    register_transform(uses_coflow)
    register_group_layout(uses_coflow)
    register_planner_checks(uses_coflow)
