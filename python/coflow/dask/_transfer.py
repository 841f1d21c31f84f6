"""Moves buckets from the senders' spools to their receivers, by calls between the workers."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from coflow import CoflowError, MissedError, SendHandle, Spec
from coflow.dask._connection import get_coflow_client
from coflow.dask._coordinator import Coordinator
from coflow.dask._daemon_monitor import CHECK_INTERVAL_SECONDS, DaemonMonitor
from coflow.dask._values import Routing
from coflow.dask._worker import LocalRun, RunEndedError, call_remote_function, get_run_table

_SEND_POLL_SECONDS = 0.1


async def _call_with_local_run(
    function: Callable[..., Any], routing: Routing, *arguments: Any, dask_worker: Any
) -> Any:
    """Returns an expected error as a value, because Dask would log it as a failure."""
    try:
        local_run = await get_run_table(dask_worker).get_run(routing.run)
        return await function(local_run, routing, *arguments)
    except (CoflowError, RunEndedError) as error:
        return error


async def _call_worker(local_run: LocalRun, address: str, *call: Any) -> Any:
    """`call` is a function, the routing and the function's other arguments."""
    rpc = local_run.worker.rpc(address).run
    result = await call_remote_function(rpc, _call_with_local_run, *call)
    if isinstance(result, Exception):
        raise result
    return result


async def _open_coflows(
    local_run: LocalRun, routing: Routing, buckets: list[int], attempt: int
) -> list[Spec]:
    flow_count = len(routing.senders)
    return await asyncio.to_thread(local_run.inbox.open_coflows, buckets, flow_count, attempt)


async def _fail_coflow(
    local_run: LocalRun, routing: Routing, bucket: int, spec: Spec, error: Exception
) -> None:
    await asyncio.to_thread(local_run.inbox.fail_coflow, bucket, spec, error)


async def _send_flows(local_run: LocalRun, routing: Routing, specs: list[tuple[int, Spec]]) -> None:
    """Sends this worker's flows, and reports each failure to the receiver, which would wait."""
    flow_id = routing.senders.index(local_run.worker.address)
    sends: dict[tuple[int, Spec], SendHandle | Exception] = {}

    def start_sends() -> None:
        client = get_coflow_client()
        for bucket, spec in specs:
            try:
                path, size = local_run.spool.finish_flow(bucket)
                sends[bucket, spec] = client.send_file(spec, flow_id, path, size=size)
            except (CoflowError, OSError) as error:
                sends[bucket, spec] = error

    try:
        await asyncio.to_thread(start_sends)
    except CoflowError as error:
        sends.update(dict.fromkeys(specs, error))
    monitor, check_time = DaemonMonitor(needs_storage=False), time.monotonic()
    while sends:
        await asyncio.sleep(_SEND_POLL_SECONDS)
        if time.monotonic() >= check_time + CHECK_INTERVAL_SECONDS:
            try:
                await asyncio.to_thread(monitor.check_daemon)
            except CoflowError as error:
                for key, send in sends.items():
                    if not isinstance(send, Exception) and not send.is_done():
                        sends[key] = error
            check_time = time.monotonic()
        for (bucket, spec), send in list(sends.items()):
            try:
                if isinstance(send, Exception):
                    raise send
                if not send.is_done():
                    continue
                send.wait()
            except MissedError:
                pass  # The coflow has ended, so its receiver does not wait.
            except (CoflowError, OSError) as error:
                call = _fail_coflow, routing, bucket, spec, error
                try:
                    with contextlib.suppress(RunEndedError):
                        await _call_worker(local_run, routing.receivers[bucket], *call)
                except OSError:
                    continue  # Repeats the report until the run ends.
            del sends[bucket, spec]


async def _start_sends(
    local_run: LocalRun,
    routing: Routing,
    specs: list[tuple[int, Spec]],
    split_ids: list[int] | None,
) -> None:
    if split_ids is not None:
        local_run.spool.select_splits(split_ids)
    local_run.start_background_task(_send_flows(local_run, routing, specs))


async def start_transfers(
    local_run: LocalRun,
    routing: Routing,
    buckets: list[int],
    split_ids_by_sender: dict[str, list[int]],
) -> None:
    """Opens a new coflow for each of `buckets`, and has every sender start its flows in that order.

    A sender that is not in `split_ids_by_sender` uses the splits that an earlier call named.
    """
    attempt = await get_run_table(local_run.worker).call_coordinator(Coordinator.allocate_attempt)
    buckets_by_receiver = defaultdict(list)
    for bucket in buckets:
        buckets_by_receiver[routing.receivers[bucket]].append(bucket)
    spec_lists = await asyncio.gather(
        *(
            _call_worker(local_run, receiver, _open_coflows, routing, receiver_buckets, attempt)
            for receiver, receiver_buckets in buckets_by_receiver.items()
        )
    )
    spec_by_bucket: dict[int, Spec] = {}
    for receiver_buckets, spec_list in zip(buckets_by_receiver.values(), spec_lists):
        spec_by_bucket.update(zip(receiver_buckets, spec_list))
    call = _start_sends, routing, [(bucket, spec_by_bucket[bucket]) for bucket in buckets]
    await asyncio.gather(
        *(
            _call_worker(local_run, sender, *call, split_ids_by_sender.get(sender))
            for sender in routing.senders
        )
    )
