"""A worker process's connection to its daemon."""

import threading
import time

from coflow import Client, UnavailableError

# The first connection waits for a daemon as long as a connected client's requests do.
_CONNECT_TIMEOUT_SECONDS = 30
_CONNECT_INTERVAL_SECONDS = 0.1

_client_lock = threading.Lock()
_client: Client | None = None


def get_coflow_client() -> Client:
    """Returns the process's client. It outlives tasks, to repeat sends after a daemon restart."""
    global _client
    deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            with _client_lock:
                _client = _client or Client()
                return _client
        except UnavailableError:
            if time.monotonic() >= deadline or not threading.main_thread().is_alive():
                raise
        time.sleep(_CONNECT_INTERVAL_SECONDS)
