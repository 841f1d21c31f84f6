"""A worker process's connection to its daemon, and the functions that the coordinator calls."""

import secrets
import threading
from collections import defaultdict

from coflow import Client, SendHandle, Spec
from coflow.dask._values import ShufflePlan, ShuffleRun

_client_lock = threading.Lock()
_client: Client | None = None
_sends_by_spec: defaultdict[Spec, list[SendHandle]] = defaultdict(list)

# How often `wait_for_sends` looks for a failure among the sends that it is not waiting for.
_SEND_POLL_SECONDS = 0.5


def get_coflow_client() -> Client:
    """Returns the process's client. It outlives tasks, to repeat sends after a daemon restart."""
    global _client
    with _client_lock:
        _client = _client or Client()
        return _client


def add_send(spec: Spec, send: SendHandle) -> None:
    _sends_by_spec[spec].append(send)


def get_host_id() -> int:
    return get_coflow_client().host_id


def open_run(plan: ShufflePlan, receivers: tuple[int, ...]) -> ShuffleRun:
    client = get_coflow_client()
    client.list_hosts()  # Waits for a daemon that is restarting, which create_spec would not.
    flows = list(plan.list_flows(receivers))
    spec = client.create_spec(secrets.randbits(48), flows, **vars(plan.options))
    client.open(spec, flows)
    return ShuffleRun(plan, spec, receivers)


def wait_for_sends(spec: Spec) -> None:
    """Returns once the coflow is complete with exactly the bytes that this process sent."""
    sends = _sends_by_spec.pop(spec, [])
    while sends:
        try:
            sends[-1].wait(_SEND_POLL_SECONDS)
            sends.pop()
        except TimeoutError:
            # No send succeeds while another has failed, so the finished ones go first.
            sends.sort(key=SendHandle.is_done)


def discard_run(run: ShuffleRun) -> None:
    """Ends the run's coflow if it is unfinished, and frees what this host stores of it."""
    _sends_by_spec.pop(run.spec, None)
    client = get_coflow_client()
    try:
        client.cancel(run.spec)
    finally:
        if client.host_id in run.receivers:
            client.release(run.spec)
