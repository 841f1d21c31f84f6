"""Hashes the values of a segment, so that equal rows have one digest in every process.

An ordinary pickle also depends on the order of a set, on which equal objects are identical, and on
bytes that hold no value.
"""

import hashlib
import io
import pickle
import types
from collections.abc import Collection
from typing import Any

import numpy
import pandas
from distributed.protocol.pickle import dumps

from coflow.dask._frames import Array

_MASKED_ARRAY_TYPES = (
    pandas.arrays.BooleanArray,
    pandas.arrays.FloatingArray,
    pandas.arrays.IntegerArray,
)
_NUMBER_TYPES = frozenset({int, float, bool, type(None)})
_MAX_INLINE_LENGTH = 64
# The serialized bytes of an object and its parts, from which a cache entry is small beside it.
_MIN_CACHED_SIZE = 1024


def _is_long_double(value: Any) -> bool:
    return isinstance(value, (numpy.ndarray, numpy.generic)) and value.dtype.char in "gG"


def _convert_long_doubles(values: Any) -> list[Any]:
    """Returns the same numbers without their padding bytes."""
    parts = []
    with numpy.errstate(all="ignore"):
        for component in (values.real, values.imag):
            mantissas, exponents = numpy.frexp(component)
            high_parts = mantissas.astype("float64")
            parts += [exponents, high_parts, (mantissas - high_parts).astype("float64")]
    return parts


class _ShallowPickler(pickle.Pickler):
    """Pickles one object, with a hash in place of each large or compound object in it."""

    def __init__(self, output: io.BytesIO, hasher: "_ValueHasher") -> None:
        super().__init__(output, protocol=5)
        self.fast = True  # No references to earlier objects.
        self._hasher = hasher
        self._is_root = True

    def persistent_id(self, value: Any) -> bytes | None:
        is_root, self._is_root = self._is_root, False
        if is_root or type(value) in _NUMBER_TYPES:
            return None
        if type(value) in (str, bytes) and len(value) <= _MAX_INLINE_LENGTH:
            return None
        return self._hasher.hash_value(value)


class _ValueHasher:
    """Hashes a large object once, however many rows refer to it."""

    def __init__(self) -> None:
        # An entry keeps its object alive, so that no other gets the same id.
        self._entry_by_id: dict[int, tuple[Any, bytes]] = {}
        self._hashed_size = 0

    def hash_value(self, value: Any) -> bytes:
        if entry := self._entry_by_id.get(id(value)):
            return entry[1]
        initial_size = self._hashed_size
        serialized = self._serialize_value(value)
        self._hashed_size += len(serialized)
        digest = hashlib.sha1(serialized, usedforsecurity=False).digest()
        if self._hashed_size - initial_size >= _MIN_CACHED_SIZE:
            self._entry_by_id[id(value)] = value, digest
        return digest

    def _sort_keys(self, keys: Collection[Any]) -> list[Any]:
        has_total_order = set(map(type, keys)) in ({str}, {int})
        return sorted(keys) if has_total_order else sorted(keys, key=self.hash_value)

    def _serialize_value(self, value: Any) -> bytes:
        # A worker cannot import the classes and functions of the client's script.
        if isinstance(value, type):
            return f"class {value.__module__} {value.__qualname__}".encode()
        if isinstance(value, types.FunctionType):
            return bytes(dumps(value))
        if isinstance(value, (set, frozenset)):
            return b"set" + self._serialize_value(self._sort_keys(value))
        if type(value) is dict:
            keys = self._sort_keys(value)
            return b"dict" + self._serialize_value(keys + [value[key] for key in keys])
        output = io.BytesIO()
        _ShallowPickler(output, self).dump(
            _convert_long_doubles(value) if _is_long_double(value) else value
        )
        return output.getvalue()


def add_array(digest: Any, array: Array) -> None:
    if isinstance(array, _MASKED_ARRAY_TYPES):
        add_array(digest, array.isna())
        add_array(digest, array.to_numpy(array.dtype.numpy_dtype, na_value=0))
    elif isinstance(array, numpy.ndarray) and array.dtype.kind in "biuf" and array.itemsize <= 8:
        digest.update(f"{array.dtype} {len(array)}".encode())
        digest.update(numpy.ascontiguousarray(array))
    else:
        try:
            digest.update(_ValueHasher().hash_value(array))
        except (RecursionError, ValueError):  # Only references can represent a cycle.
            digest.update(dumps(array, protocol=5))
