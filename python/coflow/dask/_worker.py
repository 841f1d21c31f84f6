"""A worker process's connection to its daemon, and the functions that the coordinator calls."""

import asyncio
import contextlib
import secrets
import threading
from collections import defaultdict

from coflow import Client, CoflowError, SendHandle, Spec
from coflow.dask._values import ShufflePlan, ShuffleRun

_client_lock = threading.Lock()
_client: Client | None = None
_sends_by_spec: defaultdict[Spec, list[SendHandle]] = defaultdict(list)

_SEND_POLL_SECONDS = 0.02
# Frees the flows of a run whose Dask scheduler has crashed.
_RETENTION_SECONDS = 7 * 24 * 3600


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


def open_run(plan: ShufflePlan, receivers: tuple[int, ...], group_order: list[int]) -> ShuffleRun:
    """A coflow that is opened earlier has an earlier deadline, so the ports serve it first."""
    client = get_coflow_client()
    client.list_hosts()  # Waits for a daemon that is restarting, which create_spec would not.
    flows = {group: list(plan.list_flows(group, receivers)) for group in group_order}
    specs = {
        group: client.create_spec(
            secrets.randbits(48), flows[group], retention=_RETENTION_SECONDS, **vars(plan.options)
        )
        for group in group_order
    }
    for group in group_order:
        client.open(specs[group], flows[group])
    return ShuffleRun(plan, tuple(specs[group] for group in sorted(specs)), receivers)


async def wait_for_sends(spec: Spec) -> None:
    """Returns once the coflow is complete with exactly the bytes that this process sent."""
    sends = set(_sends_by_spec.get(spec, ()))
    # It checks all of them, because the others do not finish once one has failed.
    while sends:
        await asyncio.sleep(_SEND_POLL_SECONDS)
        for send in list(filter(SendHandle.is_done, sends)):
            send.wait()
            sends.remove(send)


def discard_run(run: ShuffleRun) -> None:
    """Ends the run's unfinished coflows, and frees what this host stores of the run."""
    client = get_coflow_client()
    for group, spec in enumerate(run.specs):
        _sends_by_spec.pop(spec, None)
        # The lead may be gone, and another worker of this host may have released the flows.
        with contextlib.suppress(CoflowError):
            client.cancel(spec)
        if client.host_id in run.receivers[group :: run.plan.group_count]:
            client.release_lazily(spec)
