"""Hashes the values of a segment, so that equal rows have one digest in every process.

An ordinary pickle also depends on the order of a set, on which equal objects are identical, and on
bytes that hold no value.
"""

import hashlib
import io
import pickle
import sys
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


def _list_global_names(code: types.CodeType) -> set[str]:
    nested = (constant for constant in code.co_consts if isinstance(constant, types.CodeType))
    return set(code.co_names).union(*map(_list_global_names, nested))


def _list_function_parts(function: types.FunctionType) -> list[Any]:
    """Returns the name of an importable function, and otherwise also what its results depend on."""
    name = [function.__module__, function.__qualname__]
    module = sys.modules.get(function.__module__) if function.__module__ != "__main__" else None
    if getattr(module, function.__qualname__, None) is function:
        return name
    global_names = _list_global_names(function.__code__) & function.__globals__.keys()
    values = {key: function.__globals__[key] for key in global_names}
    return name + [
        function.__code__,
        function.__defaults__,
        function.__kwdefaults__,
        function.__dict__,
        [cell.cell_contents for cell in function.__closure__ or ()],
        {key: value for key, value in values.items() if value is not function},
    ]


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
            return b"function" + self._serialize_value(_list_function_parts(value))
        if isinstance(value, types.CodeType):
            parts = [value.co_code, value.co_consts, value.co_names, value.co_varnames]
            return b"code" + self._serialize_value(parts)
        if isinstance(value, types.ModuleType):
            return f"module {value.__name__}".encode()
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
        except (RecursionError, ValueError, TypeError, pickle.PicklingError):
            # Only references can represent a cycle, and only cloudpickle some objects.
            digest.update(dumps(array, protocol=5))
