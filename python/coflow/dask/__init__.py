"""Dask DataFrame shuffles over stored coflows; see docs/dask.md.

Importing this module adds the shuffle method "coflow" to Dask.
"""

from contextlib import AbstractContextManager

import dask

from coflow.dask._expression import METHOD_NAME, OPTIONS_KEY, register_shuffle_method
from coflow.dask._values import ShuffleOptions

__all__ = ["configure_shuffles"]

register_shuffle_method()


def configure_shuffles(
    *,
    timeout: float = ShuffleOptions.timeout,
    weight: int = ShuffleOptions.weight,
    finish_late: bool = ShuffleOptions.finish_late,
) -> AbstractContextManager[object]:
    """Makes "coflow" Dask's shuffle method, for good or until the end of a `with` block.

    `timeout` is in seconds, and starts when a shuffle's first input partition is ready. A shuffle
    that misses it continues at low priority if `finish_late`, and otherwise raises MissedError.
    """
    options = ShuffleOptions(timeout, weight, finish_late)
    scope: AbstractContextManager[object] = dask.config.set(
        {"dataframe.shuffle.method": METHOD_NAME, OPTIONS_KEY: vars(options)}
    )
    return scope
