"""The tasks of a shuffle: sends, one barrier, a wait for each group of outputs, and receives."""

import itertools
import tempfile
from collections.abc import Callable
from typing import Any

from distributed import Reschedule, get_client, get_worker, secede

from coflow import CoflowError, DataLossError
from coflow.dask._coordinator import Coordinator, call_coordinator
from coflow.dask._frames import DataFrame, join_frames, split_frame, write_frame
from coflow.dask._values import ShufflePlan, ShuffleRun
from coflow.dask._worker import add_send, get_coflow_client


def _call_coordinator(method: Callable[..., Any], *arguments: Any) -> Any:
    return get_client().run_on_scheduler(call_coordinator, method, *arguments)


def send_partition(
    plan: ShufflePlan, input_index: int, frame: DataFrame, column: str, outputs: tuple[int, ...]
) -> int:
    """Starts one flow to each output. Returns the id of the run."""
    worker = get_worker()
    # The file has no name, so it is freed when the daemon closes it, even if this worker crashes.
    with tempfile.TemporaryFile(dir=worker.local_directory) as file:
        offsets = [0]
        for rows in split_frame(frame, column, outputs):
            write_frame(rows, file)
            offsets.append(file.tell())
        file.flush()
        sizes = [end - start for start, end in itertools.pairwise(offsets)]
        run: ShuffleRun | None = _call_coordinator(
            Coordinator.join_run, plan, worker.address, sizes
        )
        if run is None:
            raise Reschedule
        for output_index, size in enumerate(sizes):
            send = get_coflow_client().send_file(
                run.get_spec(output_index),
                plan.get_flow_id(input_index, output_index),
                f"/proc/self/fd/{file.fileno()}",
                run.receivers[output_index],
                offset=offsets[output_index],
                size=size,
            )
            add_send(run.get_spec(output_index), send)
    return run.id


def confirm_run(plan: ShufflePlan, *run_ids: int) -> ShuffleRun:
    """The barrier. `run_ids` are the results of the send tasks."""
    run: ShuffleRun | None = _call_coordinator(Coordinator.confirm_run, plan, set(run_ids))
    if run is None:
        raise Reschedule
    return run


def wait_for_group(run: ShuffleRun, group: int) -> None:
    """Returns once every flow of `group` is stored at its receiver."""
    secede()  # Frees this thread's slot for other tasks.
    if not _call_coordinator(Coordinator.wait_for_group, run, group):
        raise Reschedule


def receive_partition(run: ShuffleRun, output_index: int, _group_result: None) -> DataFrame:
    """Returns an output partition, with its rows in the order of the input."""
    client = get_coflow_client()
    if client.host_id != run.receivers[output_index]:
        key = get_worker().get_current_task()
        _call_coordinator(Coordinator.restrict_task, run, key, run.receivers[output_index])
        raise Reschedule
    flow_ids = [run.plan.get_flow_id(index, output_index) for index in range(run.plan.input_count)]
    try:
        result = client.read(run.get_spec(output_index), flow_ids)
        if len(result.flows) != len(flow_ids):
            raise DataLossError(f"output {output_index} lacks the flows {result.missing_flows}")
    except CoflowError:
        if _call_coordinator(Coordinator.is_current, run):
            raise
        raise Reschedule from None
    return join_frames(result.flows.values())
