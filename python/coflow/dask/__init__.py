"""Dask DataFrame shuffles over recomputable coflows; see docs/dask.md.

Importing this module adds the shuffle method "coflow" to Dask.
"""

from contextlib import AbstractContextManager

import dask

from coflow.dask import _version  # noqa: F401 (it must run before any import of Dask's internals)
from coflow.dask._expression import METHOD_KEY, OPTIONS_KEY, register_shuffle_method
from coflow.dask._query_check import register_query_check
from coflow.dask._sharing_check import register_sharing_check
from coflow.dask._values import METHOD_NAME, ShuffleOptions

__all__ = ["configure_shuffles"]

register_shuffle_method()
register_query_check()
register_sharing_check()


def configure_shuffles(
    *,
    timeout: float = ShuffleOptions.timeout,
    weight: int = ShuffleOptions.weight,
    finish_late: bool = ShuffleOptions.finish_late,
) -> AbstractContextManager[object]:
    """Makes "coflow" Dask's shuffle method, for good or until the end of a `with` block.

    `timeout` is in seconds, and starts when all of a shuffle's inputs are ready. A shuffle
    that misses it continues at low priority if `finish_late`, and otherwise raises MissedError.
    """
    options = ShuffleOptions(timeout, weight, finish_late)
    scope: AbstractContextManager[object] = dask.config.set(
        {METHOD_KEY: METHOD_NAME, OPTIONS_KEY: vars(options)}
    )
    return scope
