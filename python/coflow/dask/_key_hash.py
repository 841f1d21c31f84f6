"""Hashes keys by their values alone, so that keys which pandas takes for equal have equal hashes.

The hash of pandas, which Dask uses, also depends on the dtype and on a partition's other values.
It separates 1 from 1.0 in an object column, 0.0 from -0.0, and one instant in two units.
"""

import datetime
import decimal
import enum
import math
import numbers
import uuid
from collections.abc import Sequence
from typing import Any

import numpy
import pandas
from pandas.core.util.hashing import combine_hash_arrays, hash_array

Array = Any
"""A pandas ExtensionArray, such as `Series.array`."""

_NULL_HASH = 2**64 - 1


def _count_microseconds(times: Any) -> Any:
    """`times` has NumPy datetimes or timedeltas. An overflow wraps, which preserves equality."""
    unit, _ = numpy.datetime_data(times.dtype)
    counts = times.view("int64")
    return counts // 1000 if unit == "ns" else counts * {"s": 10**6, "ms": 10**3, "us": 1}[unit]


def _normalize_key(key: Any) -> float | int | str | bytes | None:
    """Equal keys have equal results of one type. The result of a null is None."""
    if isinstance(key, str):
        return str.__str__(key)
    if isinstance(key, bytes):
        return bytes(key)
    if isinstance(key, tuple):
        return repr(tuple(map(_normalize_key, key)))
    if pandas.isna(key) is True:
        return None
    if isinstance(key, (datetime.date, numpy.datetime64)):
        return int(_count_microseconds(numpy.array([pandas.Timestamp(key).asm8]))[0])
    if isinstance(key, (datetime.timedelta, numpy.timedelta64)):
        return int(_count_microseconds(numpy.array([pandas.Timedelta(key).asm8]))[0])
    if isinstance(key, (numbers.Complex, decimal.Decimal, numpy.bool_)):
        try:
            return float(key.real) + 0.0  # The sum is never -0.0.
        except OverflowError:
            return math.inf if key.real > 0 else -math.inf
    if isinstance(key, pandas.Interval):
        return _normalize_key((key.left, key.right))
    if isinstance(key, (uuid.UUID, enum.Enum, pandas.Period)):
        return str(key)
    if isinstance(key, datetime.time) and key.utcoffset() is None:
        return key.isoformat()
    # Only `hash` agrees with the equality of any other class, and it differs between processes.
    return None


def _hash_objects(keys: Any) -> Any:
    if pandas.api.types.infer_dtype(keys) == "string":
        return hash_array(keys, categorize=False)  # factorize would end a string at a NUL.
    codes, unique_keys = pandas.factorize(keys)
    normalized_keys = list(map(_normalize_key, unique_keys))
    hashes = numpy.full(len(unique_keys), _NULL_HASH, "uint64")
    for key_type, dtype in (float, "float64"), (int, "int64"), (str, object), (bytes, object):
        indexes = [index for index, key in enumerate(normalized_keys) if type(key) is key_type]
        values = numpy.array([normalized_keys[index] for index in indexes], dtype)
        hashes[indexes] = hash_array(values, categorize=False)
    return hashes[codes]


def _hash_non_null_keys(keys: Array) -> Any:
    if isinstance(keys.dtype, pandas.CategoricalDtype):
        return _hash_keys(keys.categories.array)[keys.codes]
    if keys.dtype.kind in "biuf":
        values = numpy.asarray(keys, "float64") + 0.0
        hashes = hash_array(values)
        hashes[numpy.isnan(values)] = _NULL_HASH  # `isna` is false for a NaN of Arrow.
        return hashes
    if isinstance(keys, (pandas.arrays.DatetimeArray, pandas.arrays.TimedeltaArray)):
        return hash_array(_count_microseconds(keys.to_numpy(keys.dtype.base)))
    if isinstance(keys, pandas.arrays.ArrowExtensionArray):
        codes, unique_keys = keys.factorize()
        return _hash_objects(numpy.asarray(unique_keys, object))[codes]
    return _hash_objects(numpy.asarray(keys, object))


def _hash_keys(keys: Array) -> Any:
    is_valid = ~numpy.asarray(keys.isna())
    if is_valid.all():
        return _hash_non_null_keys(keys)
    hashes = numpy.full(len(keys), _NULL_HASH, "uint64")
    hashes[is_valid] = _hash_non_null_keys(keys[is_valid])
    return hashes


def compute_outputs(key_arrays: Sequence[Array], output_count: int) -> Any:
    """Returns the index of each row's output partition. Each array has one part of the keys."""
    hashes = combine_hash_arrays(map(_hash_keys, key_arrays), len(key_arrays))
    return (hashes % output_count).astype(numpy.min_scalar_type(-output_count - 1))
