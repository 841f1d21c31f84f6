"""Splits a pandas DataFrame into segments of rows, and joins segments into one DataFrame.

A segment holds plain arrays, because slicing, pickling and concatenating DataFrames costs about a
millisecond for each. Everything that is not a value (the subclass and its metadata, labels and
dtypes) is in a template, which the inputs normally share. See journal/dask-shuffle.md.
"""

import itertools
import operator
import pickle
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy
import pandas
import pyarrow
from dask.dataframe.methods import concat
from distributed.protocol.pickle import dumps

from coflow._native import scatter_strings
from coflow.dask._categories import adopt_category_dtypes

DataFrame = Any
Array = Any
"""A NumPy array, an Arrow array of strings, or a pandas ExtensionArray."""


class Segment(NamedTuple):
    """The rows of one input partition for a range of outputs."""

    row_offsets: list[int]
    """The range's output `index` has the rows from element `index` to element `index + 1`."""
    arrays: list[Array]
    """The levels of the index, then the columns."""


class _Template(NamedTuple):
    empty_frame: DataFrame
    dtypes: list[Any]
    """Of each of a segment's arrays."""


def _is_arrow_string(dtype: Any) -> bool:
    return isinstance(dtype, pandas.StringDtype) and dtype.storage.startswith("pyarrow")


def list_levels(index: Any) -> list[Any]:
    if not isinstance(index, pandas.MultiIndex):
        return [index]
    # get_level_values prefers a name to a level number, and names can be integers.
    unnamed_index = index.set_names([None] * index.nlevels)
    return [unnamed_index.get_level_values(level) for level in range(index.nlevels)]


def _scatter_values(values: Any, destinations: Any) -> Any:
    """A scatter reads each cache line once. A take would read it once for each of its rows."""
    output = numpy.empty(len(values), values.dtype)
    output[destinations] = values
    return output


def _split_strings(strings: Array, destinations: Any, row_ranges: list[slice]) -> Iterator[Array]:
    """Each result has buffers of its own, because the pickle of an Arrow slice contains all."""
    if not row_ranges:
        return
    if isinstance(strings, pyarrow.ChunkedArray):
        strings = strings.combine_chunks()
    strings = strings.cast(pyarrow.large_string())
    _, offset_buffer, data = strings.buffers()
    offsets = numpy.frombuffer(offset_buffer, "int64", len(strings) + 1, 8 * strings.offset)
    output_offsets = numpy.zeros_like(offsets)
    _scatter_values(numpy.diff(offsets), destinations).cumsum(out=output_offsets[1:])
    output = numpy.empty(output_offsets[-1], "uint8")
    scatter_strings(data or b"", offsets, output, output_offsets[destinations])
    is_valid = _scatter_values(strings.is_valid().to_numpy(zero_copy_only=False), destinations)
    for rows in row_ranges:
        bounds = output_offsets[rows.start : rows.stop + 1]
        validity = numpy.packbits(is_valid[rows], bitorder="little")
        buffers = validity, bounds - bounds[0], output[bounds[0] : bounds[-1]]
        yield pyarrow.Array.from_buffers(
            strings.type, len(bounds) - 1, list(map(pyarrow.py_buffer, buffers))
        )


def _split_column(
    column: Any, row_order: Any, destinations: Any, row_ranges: list[slice]
) -> Iterator[Array]:
    if isinstance(column.dtype, numpy.dtype):
        values = _scatter_values(column.to_numpy(), destinations)
        return (values[rows] for rows in row_ranges)
    if _is_arrow_string(column.dtype):
        return _split_strings(pyarrow.array(column.array), destinations, row_ranges)
    array = column.array
    return (array.take(row_order[rows]) for rows in row_ranges)


def split_frame(
    frame: DataFrame, column: str, outputs: Sequence[int], output_ranges: list[range]
) -> tuple[bytes, Iterator[tuple[int, Segment]]]:
    """Returns the template, and the index and segment of each of `output_ranges` that has rows.

    A row belongs to output `index` if its `column`, which is dropped, equals `outputs[index]`.
    """
    output_by_row = frame[column].to_numpy()
    frame = frame.drop(columns=column)
    # Rows of other outputs sort last. With 16 bits or fewer, the stable sort is a radix sort.
    index_count = max(max(outputs), int(output_by_row.max(initial=0))) + 1
    index_by_output = numpy.full(index_count, len(outputs), numpy.min_scalar_type(len(outputs)))
    index_by_output[list(outputs)] = numpy.arange(len(outputs))
    index_by_row = index_by_output[output_by_row]
    row_order = numpy.argsort(index_by_row, kind="stable")
    destinations = numpy.empty_like(row_order)
    destinations[row_order] = numpy.arange(len(frame))
    offsets = [0, *numpy.bincount(index_by_row, minlength=len(outputs)).cumsum().tolist()]

    offsets_by_range = {
        range_index: offsets[output_range.start : output_range.stop + 1]
        for range_index, output_range in enumerate(output_ranges)
        if offsets[output_range.start] < offsets[output_range.stop]
    }
    row_ranges = [slice(bounds[0], bounds[-1]) for bounds in offsets_by_range.values()]
    columns = [*list_levels(frame.index), *(values for _, values in frame.items())]
    array_lists = zip(
        *(_split_column(values, row_order, destinations, row_ranges) for values in columns)
    )
    segments = (
        (range_index, Segment([offset - bounds[0] for offset in bounds], list(arrays)))
        for (range_index, bounds), arrays in zip(offsets_by_range.items(), array_lists)
    )
    empty_frame = frame.take([])
    if isinstance(frame.index, pandas.MultiIndex):
        empty_frame.index = empty_frame.index.remove_unused_levels()
    return dumps(_Template(empty_frame, [values.dtype for values in columns])), segments


def _concatenate_segment_arrays(arrays: Sequence[Array]) -> Array:
    if isinstance(arrays[0], numpy.ndarray):
        return numpy.concatenate(arrays)
    if isinstance(arrays[0], pyarrow.Array):
        return pyarrow.concat_arrays(arrays)
    return type(arrays[0])._concat_same_type(arrays)


def _concatenate_arrays(arrays: list[Array], dtype: Any) -> Array:
    array = _concatenate_segment_arrays(arrays)
    return dtype.__from_arrow__(array) if _is_arrow_string(dtype) else array


def _build_index(empty_index: Any, levels: list[Array]) -> Any:
    indexes = [
        pandas.Index(level, dtype=level.dtype, name=name, copy=False, tupleize_cols=False)
        for level, name in zip(levels, empty_index.names)
    ]
    if isinstance(empty_index, pandas.MultiIndex):
        return pandas.MultiIndex.from_arrays(indexes)
    return indexes[0]


def _get_block_key(column: tuple[Any, list[Array]]) -> object:
    """Equal only for columns of the same NumPy dtype."""
    dtype, _ = column
    return str(dtype) if isinstance(dtype, numpy.dtype) else object()


def _build_frame(template: _Template, array_lists: list[list[Array]]) -> DataFrame:
    empty_frame = template.empty_frame
    level_count = empty_frame.index.nlevels
    columns = [(dtype, list(arrays)) for dtype, *arrays in zip(template.dtypes, *array_lists)]
    levels = [_concatenate_arrays(arrays, dtype) for dtype, arrays in columns[:level_count]]
    row_count = len(levels[0])
    blocks = []
    # Adjacent columns of one NumPy dtype form one block, which pandas processes in one pass.
    for _, group in itertools.groupby(columns[level_count:], key=_get_block_key):
        block_columns = list(group)
        dtype = block_columns[0][0]
        if isinstance(dtype, numpy.dtype):
            block = numpy.empty((len(block_columns), row_count), dtype)
            for destination, (_, arrays) in zip(block, block_columns):
                numpy.concatenate(arrays, out=destination)
            blocks.append(pandas.DataFrame(block.T, dtype=dtype, copy=False))
        else:
            blocks.append(
                pandas.Series(_concatenate_arrays(block_columns[0][1], dtype), copy=False)
            )
    frame = pandas.concat(blocks or [pandas.DataFrame(index=range(row_count))], axis=1)
    frame.index, frame.columns = _build_index(empty_frame.index, levels), empty_frame.columns
    # The protocol by which pandas' own methods preserve a subclass, its metadata and `attrs`.
    return empty_frame._constructor(frame).__finalize__(empty_frame)


def _select_rows(
    segments: list[tuple[bytes, Segment]], index: int
) -> Iterator[tuple[bytes, list[list[Array]]]]:
    """Yields the arrays of output `index`, for each series of segments with one template."""
    # An input without rows can have other dtypes than the rest, which would change the result's.
    parts = [
        (template, arrays if len(offsets) == 2 else [array[start:stop] for array in arrays])
        for template, (offsets, arrays) in segments
        if (start := offsets[index]) < (stop := offsets[index + 1])
    ]
    for template, group in itertools.groupby(parts, key=operator.itemgetter(0)):
        yield template, [arrays for _, arrays in group]


def extract_output(
    segments: list[tuple[bytes, Segment]], index: int
) -> list[tuple[bytes, Segment]]:
    """Copies the rows of the range's output `index` to segments of a range with only that one."""
    output_segments = []
    for template, array_lists in _select_rows(segments, index):
        arrays = list(map(_concatenate_segment_arrays, zip(*array_lists)))
        output_segments.append((template, Segment([0, len(arrays[0])], arrays)))
    return output_segments


def join_segments(
    segments: list[tuple[bytes, Segment]], index: int, default_template: bytes
) -> DataFrame:
    """Returns the rows of the range's output `index`. Each segment comes with its template."""
    frames = [
        _build_frame(pickle.loads(template), array_lists)
        for template, array_lists in _select_rows(segments, index)
    ] or [pickle.loads(default_template).empty_frame]
    if len(frames) == 1:
        return frames[0]
    adopt_category_dtypes(frames)
    return concat(frames, uniform=True).__finalize__(frames[0])
