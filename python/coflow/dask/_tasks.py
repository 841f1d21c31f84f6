"""The tasks of a shuffle: a split for each input, one barrier, and a receive for each output."""

import asyncio
import concurrent.futures
import dataclasses
import functools
import hashlib
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from distributed import Reschedule, get_worker

from coflow import CoflowError, InvalidArgumentError, MissedError
from coflow.dask._categories import list_ordered_dtypes, set_category_dtypes, unite_ordered_dtypes
from coflow.dask._coordinator import Coordinator
from coflow.dask._daemon_monitor import CHECK_INTERVAL_SECONDS, is_disk_stall, is_host_draining
from coflow.dask._frames import DataFrame, split_frame
from coflow.dask._transfer import start_transfers
from coflow.dask._values import Routing, ShufflePlan, SplitResult
from coflow.dask._worker import (
    LocalRun,
    RunEndedError,
    RunTable,
    get_run_table,
    wait_for_release_on_workers,
)

Result = TypeVar("Result")

# The wait before each repetition of a failed transfer. It also gives the scheduler time to notice
# a lost worker, which ends the run.
_RETRY_DELAYS_SECONDS = (0.1, 0.5, 2, 5)


def _get_run_table() -> RunTable:
    try:
        return get_run_table(get_worker())
    except ValueError:
        raise InvalidArgumentError(
            'the shuffle method "coflow" needs the workers of a distributed.Client, '
            "but the task runs on a local scheduler"
        ) from None


def _wait_for_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    try:
        return asyncio.run_coroutine_threadsafe(coroutine, get_worker().loop.asyncio_loop).result()
    except RunEndedError:
        raise Reschedule from None


def _call_coordinator(method: Callable[..., Any], *arguments: Any) -> Any:
    return _wait_for_coroutine(_get_run_table().call_coordinator(method, *arguments))


def _retry_transfer(local_run: LocalRun, operation: Callable[[float], Any]) -> Any:
    """Repeats `operation(deadline)` after a daemon or a connection between workers has failed."""
    delays = iter(_RETRY_DELAYS_SECONDS)
    deadline = time.monotonic() + local_run.run.plan.options.timeout
    while not local_run.ended.done():
        try:
            return operation(deadline)
        except RunEndedError:
            break
        except (CoflowError, OSError) as error:
            delay: float | None = CHECK_INTERVAL_SECONDS
            is_temporary = is_disk_stall(error) or is_host_draining(error)
            if not is_temporary or time.monotonic() >= deadline:
                delay = None if isinstance(error, MissedError) else next(delays, None)
            if delay is None and not local_run.ended.done():
                raise
            concurrent.futures.wait([local_run.ended], delay)
    raise Reschedule


def split_partition(
    plan: ShufflePlan, input_index: int, frame: DataFrame, column: str
) -> SplitResult:
    """Appends the rows of each bucket to this worker's spool."""
    table = _get_run_table()
    local_run = table.find_run(plan) or _wait_for_coroutine(
        table.join_run(plan, int(frame.memory_usage().sum()))
    )
    run = local_run.run
    output_ranges = [run.list_outputs(bucket) for bucket in range(run.bucket_count)]
    try:
        split_id, bucket_sizes, digest = local_run.spool.add_split(
            input_index, *split_frame(frame, column, range(plan.output_count), output_ranges)
        )
    except OSError:
        if local_run.ended.done():  # The spool was deleted.
            raise Reschedule from None
        raise
    return SplitResult(
        run.id, local_run.worker.address, split_id, bucket_sizes, digest, list_ordered_dtypes(frame)
    )


def start_shuffle(plan: ShufflePlan, *splits: SplitResult) -> Routing:
    """The barrier. It assigns the buckets to workers, and starts their coflows."""
    local_run = _wait_for_coroutine(_get_run_table().join_run(plan))
    if any(split.run_id != local_run.run.id for split in splits):
        reason = "a partition was split for an earlier run"
        # Any finished outputs are those of earlier runs.
        restart_shuffle = functools.partial(Coordinator.restart_shuffle, keeps_outputs=True)
        _call_coordinator(restart_shuffle, plan.barrier_key, reason)
        raise Reschedule
    ordered_dtypes = unite_ordered_dtypes(
        [split.ordered_dtypes for split in splits if any(split.bucket_sizes)]
    )
    split_ids_by_sender = defaultdict(list)
    for split in splits:
        split_ids_by_sender[split.worker].append(split.split_id)
    bucket_sizes = list(map(sum, zip(*(split.bucket_sizes for split in splits))))
    digest = hashlib.sha256(b"".join(split.digest for split in splits)).digest()
    if keys := _call_coordinator(Coordinator.release_outdated_results, local_run.run, digest):
        try:
            local_run.wait_for_coroutine(wait_for_release_on_workers(local_run.worker, keys))
        except RunEndedError:
            raise Reschedule from None
    result: tuple[Routing, list[int]] | None = _call_coordinator(
        Coordinator.route_run, local_run.run, tuple(split_ids_by_sender), bucket_sizes, digest
    )
    if result is None:
        raise Reschedule
    routing, buckets = result
    transfer = functools.partial(start_transfers, local_run, routing, buckets, split_ids_by_sender)
    _retry_transfer(local_run, lambda _: local_run.wait_for_coroutine(transfer()))
    return dataclasses.replace(routing, ordered_dtypes=ordered_dtypes)


def receive_partition(routing: Routing, output_index: int) -> DataFrame:
    """Returns an output partition, with its rows in the order of the input."""
    run, worker = routing.run, get_worker()
    receiver = routing.receivers[run.get_bucket(output_index)]
    if receiver != worker.address:  # Dask fused this task, so `route_run` did not find its key.
        _call_coordinator(Coordinator.restrict_task, run, worker.get_current_task(), receiver)
        raise Reschedule
    local_run = _wait_for_coroutine(_get_run_table().get_run(run))
    # When many tasks become ready at once, a worker starts any one, before it considers priorities.
    if local_run.inbox.defer_output(output_index, worker.state.nthreads):
        raise Reschedule

    def start_transfer(bucket: int) -> None:
        local_run.wait_for_coroutine(start_transfers(local_run, routing, [bucket], {}))

    frame = _retry_transfer(
        local_run,
        lambda deadline: local_run.inbox.read_output(
            output_index, len(routing.senders), deadline, start_transfer
        ),
    )
    set_category_dtypes(frame, routing.ordered_dtypes)
    return frame
