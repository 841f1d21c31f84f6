"""Unites the categorical dtypes of input partitions whose categories differ."""

import graphlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy
import pandas


class Field(NamedTuple):
    """A column, or with a `column_index` of None, the index or its level `level_index`."""

    column_index: int | None
    description: str
    level_index: int | None = None


def _list_category_dtypes(frame: Any) -> dict[Field, Any]:
    dtypes = {
        Field(column_index, f"column {label!r}"): dtype
        for column_index, (label, dtype) in enumerate(frame.dtypes.items())
        if isinstance(dtype, pandas.CategoricalDtype)
    }
    if isinstance(frame.index, pandas.CategoricalIndex):
        dtypes[Field(None, "the index")] = frame.index.dtype
    for level_index, level in enumerate(getattr(frame.index, "levels", ())):
        if isinstance(level, pandas.CategoricalIndex):
            dtypes[Field(None, f"level {level_index} of the index", level_index)] = level.dtype
    return dtypes


def list_ordered_dtypes(frame: Any) -> dict[Field, Any]:
    return {field: dtype for field, dtype in _list_category_dtypes(frame).items() if dtype.ordered}


def _group_dtypes(dtype_maps: Sequence[dict[Field, Any]]) -> dict[Field, list[Any]]:
    """Returns the dtypes of each field that all of `dtype_maps` have."""
    return {
        field: [dtypes[field] for dtypes in dtype_maps]
        for field in (dtype_maps[0] if dtype_maps else ())
        if all(field in dtypes for dtypes in dtype_maps)
    }


def _unite_categories(dtypes: Sequence[Any]) -> Any:
    """The result is sorted if every dtype is ordered by its values."""
    # An empty list of categories has an arbitrary dtype.
    lists = [dtype.categories for dtype in dtypes if len(dtype.categories)] or [
        dtypes[0].categories
    ]
    categories = lists[0].append(lists[1:])
    if any(item.dtype != categories.dtype for item in lists):
        values = [value for item in lists for value in item.tolist()]
        if categories.tolist() != values:  # A float has rounded an integer.
            categories = pandas.Index(values, dtype=object)
    categories = categories.unique()
    return categories.sort_values() if all(map(_is_ordered_by_value, dtypes)) else categories


def _is_ordered_by_value(dtype: Any) -> bool:
    return bool(dtype.ordered and dtype.categories.is_monotonic_increasing)


def _find_codes(categories: Any, values: Any) -> Any:
    return categories.astype(object).get_indexer(values.astype(object))


def _merge_category_orders(field: Field, dtypes: Sequence[Any]) -> Any:
    """Returns the categories in the only order that agrees with each of `dtypes`."""
    categories = _unite_categories(dtypes)
    # Names such as "low" and "medium" can be in alphabetical order by chance.
    has_names = pandas.api.types.is_string_dtype(categories)
    if not has_names and all(map(_is_ordered_by_value, dtypes)):
        return categories
    sorter: graphlib.TopologicalSorter[int] = graphlib.TopologicalSorter()
    for dtype in dtypes:
        codes = _find_codes(categories, dtype.categories).tolist()
        for index, code in enumerate(codes):
            sorter.add(code, *codes[max(index - 1, 0) : index])
    try:
        sorter.prepare()
    except graphlib.CycleError as error:
        values = categories[error.args[1][1:]].tolist()
        problem = f"the input partitions contradict each other on the order of {values}"
    else:
        ordered_codes: list[int] = []
        while len(ready_codes := sorter.get_ready()) == 1:
            ordered_codes += ready_codes
            sorter.done(*ready_codes)
        if not ready_codes:
            return categories[ordered_codes]
        problem = f"no input partition orders {categories[list(ready_codes[:2])].tolist()}"
    raise TypeError(
        f"cannot unite the ordered categories of {field.description}: {problem}; "
        "convert it to one CategoricalDtype before the shuffle"
    )


def unite_ordered_dtypes(dtype_maps: Sequence[dict[Field, Any]]) -> dict[Field, Any]:
    """Takes `list_ordered_dtypes` of each input, and omits the fields on which all agree.

    An output may lack the rows of the input that orders two categories, so the barrier calls this.
    """
    description_sets = [{field.description for field in dtypes} for dtypes in dtype_maps]
    for descriptions in description_sets:
        if differences := descriptions ^ description_sets[0]:
            raise TypeError(
                f"{min(differences)} is an ordered categorical in only some input partitions; "
                "convert it to one CategoricalDtype before the shuffle"
            )
    return {
        field: pandas.CategoricalDtype(_merge_category_orders(field, dtypes), ordered=True)
        for field, dtypes in _group_dtypes(dtype_maps).items()
        if not all(dtype.categories.equals(dtypes[0].categories) for dtype in dtypes)
    }


def _convert_categories(values: Any, dtype: Any) -> Any:
    new_codes = _find_codes(dtype.categories, values.categories)
    # The code of a null is -1, and so selects the appended element.
    return pandas.Categorical.from_codes(numpy.append(new_codes, -1)[values.codes], dtype=dtype)


def set_category_dtypes(frame: Any, dtype_by_field: dict[Field, Any]) -> None:
    for (column_index, _, level_index), dtype in dtype_by_field.items():
        if level_index is not None:
            levels = list(frame.index.levels)
            levels[level_index] = _convert_categories(levels[level_index].array, dtype)
            frame.index = frame.index.set_levels(levels)
        elif column_index is None:
            values = _convert_categories(frame.index.array, dtype)
            frame.index = pandas.CategoricalIndex(values, name=frame.index.name)
        else:
            values = _convert_categories(frame.iloc[:, column_index].array, dtype)
            frame.isetitem(column_index, values)


def adopt_category_dtypes(frames: list[Any]) -> None:
    """pandas unites only unordered categories that have one dtype."""
    dtype_by_field = {
        field: pandas.CategoricalDtype(
            _unite_categories(dtypes), all(dtype.ordered for dtype in dtypes)
        )
        for field, dtypes in _group_dtypes(list(map(_list_category_dtypes, frames))).items()
    }
    for frame in frames:
        set_category_dtypes(frame, dtype_by_field)
