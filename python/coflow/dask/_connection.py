"""A worker process's connection to its daemon."""

import threading

from coflow import Client

_client_lock = threading.Lock()
_client: Client | None = None


def get_coflow_client() -> Client:
    """Returns the process's client. It outlives tasks, to repeat sends after a daemon restart."""
    global _client
    with _client_lock:
        _client = _client or Client()
        return _client
