"""Splits a pandas DataFrame into flows, and joins flows into one. See journal/dask-shuffle.md."""

import pickle
from collections.abc import Iterable, Iterator
from typing import IO, Any

import numpy
import pandas
from dask.dataframe.methods import concat
from distributed.protocol.utils import pack_frames_prelude, unpack_frames

DataFrame = Any


def _reorder_rows(frame: DataFrame, row_order: Any) -> DataFrame:
    """Like `frame.take`, but each column is one array, so that a slice of rows is contiguous."""
    destinations = numpy.empty_like(row_order)
    destinations[row_order] = numpy.arange(len(frame))
    columns = {}
    for position, (_, column) in enumerate(frame.items()):
        if isinstance(column.dtype, numpy.dtype):
            # A scatter reads each cache line once. A take would read it once for each of its rows.
            values = numpy.empty(len(frame), column.dtype)
            values[destinations] = column.to_numpy()
        else:
            values = column.array.take(row_order)
        columns[position] = pandas.Series(values, dtype=column.dtype, copy=False)
    reordered = type(frame)(columns, index=pandas.RangeIndex(len(frame)), copy=False)
    reordered.index, reordered.columns = frame.index.take(row_order), frame.columns
    return reordered


def split_frame(frame: DataFrame, column: str, outputs: tuple[int, ...]) -> Iterator[DataFrame]:
    """For each of `outputs`, yields the rows whose `column` equals it, without that column."""
    output_by_row = frame[column].to_numpy()
    offsets = [0, *numpy.bincount(output_by_row, minlength=max(outputs) + 1).cumsum()]
    rows = _reorder_rows(frame.drop(columns=column), numpy.argsort(output_by_row, kind="stable"))
    for output in outputs:
        yield rows.iloc[offsets[output] : offsets[output + 1]]


def write_frame(frame: DataFrame, file: IO[bytes]) -> None:
    """Writes a pickle whose arrays follow it, so that reading it copies none of them."""
    arrays: list[pickle.PickleBuffer] = []
    header = pickle.dumps(frame, protocol=5, buffer_callback=arrays.append)
    parts: list[Any] = [header, *(array.raw() for array in arrays)]
    file.writelines([pack_frames_prelude(parts), *parts])


def join_frames(flows: Iterable[memoryview]) -> DataFrame:
    """Concatenates what `write_frame` wrote."""
    frames = [pickle.loads(header, buffers=arrays) for header, *arrays in map(unpack_frames, flows)]
    # An empty frame can have other dtypes than the rest, which would change the result's.
    frames = [frame for frame in frames if len(frame)] or frames[:1]
    # The flows are read-only, and concat would not copy a single frame.
    return concat(frames, uniform=True) if len(frames) > 1 else frames[0].copy()
