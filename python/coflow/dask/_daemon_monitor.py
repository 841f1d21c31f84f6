"""Ends a wait for a daemon that stays down or whose disk stays full or stalled.

A coflow outlasts both until its deadline, and with `finish_late` such a disk for an hour more.
"""

import time

from coflow import ResourceExhaustedError, UnavailableError
from coflow._waiting import wait_for_reply
from coflow.dask._connection import get_coflow_client

CHECK_INTERVAL_SECONDS = 2
_UNAVAILABLE_TIMEOUT_SECONDS = 30
# Other threads free space meanwhile, as they read the buckets that are complete.
_FULL_DISK_TIMEOUT_SECONDS = 5


def is_disk_stall(error: Exception) -> bool:
    """The daemon has one error code for a full disk and for a stalled one, which can resume."""
    return isinstance(error, ResourceExhaustedError) and "the disk is stalled" in str(error)


def is_host_draining(error: Exception) -> bool:
    """A drain precedes a planned restart, and has the error code of a daemon that is down."""
    return isinstance(error, UnavailableError) and "is draining" in str(error)


class DaemonMonitor:
    """Watches this worker's daemon during one wait.

    From `deadline`, a value of `time.monotonic`, a stalled disk counts as a full one.
    """

    def __init__(self, needs_storage: bool, deadline: float = float("inf")) -> None:
        self._deadline = deadline
        self._timeout_by_error: dict[type[Exception], float] = {
            UnavailableError: _UNAVAILABLE_TIMEOUT_SECONDS,
            ResourceExhaustedError: _FULL_DISK_TIMEOUT_SECONDS if needs_storage else float("inf"),
        }
        self._error_class: type[Exception] | None = None
        self._first_error_time = 0.0

    def check_daemon(self) -> None:
        """Raises an error that every call has seen for its timeout. It can block."""
        try:
            wait_for_reply(get_coflow_client()._connection.check_storage())
        except (UnavailableError, ResourceExhaustedError) as error:
            if is_disk_stall(error) and time.monotonic() < self._deadline:
                self._error_class = None
                return
            if self._error_class is not type(error):
                self._error_class, self._first_error_time = type(error), time.monotonic()
            if time.monotonic() - self._first_error_time >= self._timeout_by_error[type(error)]:
                raise
        else:
            self._error_class = None
