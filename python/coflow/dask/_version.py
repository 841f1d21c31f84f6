"""Refuses, on import, a version of Dask whose private interfaces have not been tested."""

import re

import dask
import distributed

# The `dask` extra in pyproject.toml has the same bounds.
_MIN_VERSION = (2026, 8)
_MAX_VERSION = (2026, 8)


def _check_version(package: str, version: str) -> None:
    year_and_month = tuple(map(int, re.findall(r"\d+", version)[:2]))
    if not _MIN_VERSION <= year_and_month <= _MAX_VERSION:
        bounds = ">={}.{},<{}.{}".format(*_MIN_VERSION, _MAX_VERSION[0], _MAX_VERSION[1] + 1)
        raise ImportError(
            f"coflow.dask patches private interfaces of Dask, so it needs {package}{bounds}, "
            f"got {version}"
        )


_check_version("dask", dask.__version__)
_check_version("distributed", distributed.__version__)
