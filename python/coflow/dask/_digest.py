"""Hashes the values of a segment, so that equal rows have one digest in every process.

An ordinary pickle also depends on the order of a set, on which equal objects are identical, and on
bytes that hold no value.
"""

import io
import pickle
from typing import Any

import numpy
import pandas

from coflow.dask._frames import Array

_MASKED_ARRAY_TYPES = (
    pandas.arrays.BooleanArray,
    pandas.arrays.FloatingArray,
    pandas.arrays.IntegerArray,
)
_PLAIN_TYPES = frozenset({str, bytes, int, float, bool, type(None)})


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


class _CanonicalPickler(pickle.Pickler):
    def persistent_id(self, value: Any) -> bytes | None:
        if type(value) in _PLAIN_TYPES:
            return None
        if isinstance(value, (set, frozenset)):
            return b"set" + b"".join(sorted(map(_serialize, value)))
        if type(value) is dict:
            return b"dict" + b"".join(sorted(map(_serialize, value.items())))
        return _serialize(_convert_long_doubles(value)) if _is_long_double(value) else None


def _serialize(value: Any) -> bytes:
    output = io.BytesIO()
    pickler = _CanonicalPickler(output, protocol=5)
    pickler.fast = True  # No references to earlier objects.
    pickler.dump(value)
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
            digest.update(_serialize(array))
        except (RecursionError, ValueError):  # Only references can represent a cycle.
            digest.update(pickle.dumps(array, protocol=5))
