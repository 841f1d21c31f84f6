"""The tasks of a shuffle: a send for each input, one barrier, and a receive for each output."""

import itertools
import tempfile
from collections.abc import Callable
from typing import Any

from distributed import Reschedule, get_client, get_worker, secede

from coflow import CoflowError, DataLossError, Spec
from coflow.dask._coordinator import Coordinator, call_coordinator
from coflow.dask._frames import DataFrame, join_frames, split_frame, write_frame
from coflow.dask._values import ShufflePlan, ShuffleRun
from coflow.dask._worker import add_send, get_coflow_client


def _call_coordinator(method: Callable[..., Any], *arguments: Any) -> Any:
    return get_client().run_on_scheduler(call_coordinator, method, *arguments)


def send_partition(
    plan: ShufflePlan, input_index: int, frame: DataFrame, column: str, outputs: tuple[int, ...]
) -> tuple[Spec, str]:
    """Starts one flow to each output. Returns the run's spec and this worker's address."""
    worker = get_worker()
    # The file has no name, so it is freed when the daemon closes it, even if this worker crashes.
    with tempfile.TemporaryFile(dir=worker.local_directory) as file:
        offsets = [0]
        for rows in split_frame(frame, column, outputs):
            write_frame(rows, file)
            offsets.append(file.tell())
        file.flush()
        run = _call_coordinator(Coordinator.join_run, plan, worker.address)
        if run is None:
            raise Reschedule
        for output_index, (start, end) in enumerate(itertools.pairwise(offsets)):
            send = get_coflow_client().send_file(
                run.spec,
                plan.get_flow_id(input_index, output_index),
                f"/proc/self/fd/{file.fileno()}",
                run.receivers[output_index],
                offset=start,
                size=end - start,
            )
            add_send(run.spec, send)
    return run.spec, worker.address


def wait_for_run(plan: ShufflePlan, *sends: tuple[Spec, str]) -> ShuffleRun:
    """Returns once every flow is stored at its receiver. `sends` are the send tasks' results."""
    secede()  # Frees this thread's slot for other tasks.
    specs, senders = map(set, zip(*sends))
    run: ShuffleRun | None = _call_coordinator(Coordinator.finish_run, plan, specs, senders)
    if run is None:
        raise Reschedule
    return run


def receive_partition(run: ShuffleRun, output_index: int) -> DataFrame:
    """Returns an output partition, with its rows in the order of the input."""
    client = get_coflow_client()
    if client.host_id != run.receivers[output_index]:
        key = get_worker().get_current_task()
        _call_coordinator(Coordinator.restrict_task, run, key, run.receivers[output_index])
        raise Reschedule
    flow_ids = [run.plan.get_flow_id(index, output_index) for index in range(run.plan.input_count)]
    try:
        result = client.read(run.spec, flow_ids)
        if len(result.flows) != len(flow_ids):
            raise DataLossError(f"coflow {run.spec.id} lacks the flows {result.missing_flows}")
    except CoflowError:
        if _call_coordinator(Coordinator.is_current, run):
            raise
        raise Reschedule from None
    return join_frames(result.flows.values())
