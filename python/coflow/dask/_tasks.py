"""The tasks of a shuffle: a send for each input, one barrier, and a receive for each output."""

import pickle
import tempfile
from collections.abc import Callable, Iterator
from typing import Any

import numpy
from dask.dataframe.methods import concat
from distributed import Reschedule, get_client, get_worker, secede

from coflow import CoflowError, DataLossError, Spec
from coflow.dask._coordinator import Coordinator, call_coordinator
from coflow.dask._values import ShufflePlan, ShuffleRun
from coflow.dask._worker import add_send, get_coflow_client

DataFrame = Any


def _call_coordinator(method: Callable[..., Any], *arguments: Any) -> Any:
    return get_client().run_on_scheduler(call_coordinator, method, *arguments)


def _split_partition(frame: DataFrame, column: str, outputs: tuple[int, ...]) -> Iterator[DataFrame]:
    """Yields the rows of each output partition, in their original order and without `column`."""
    output_by_row = frame[column].to_numpy()
    row_order = numpy.argsort(output_by_row, kind="stable")
    offsets = [0, *numpy.bincount(output_by_row, minlength=max(outputs) + 1).cumsum()]
    frame = frame.drop(columns=column)
    for output in outputs:
        yield frame.take(row_order[offsets[output] : offsets[output + 1]])


def send_partition(
    plan: ShufflePlan, input_index: int, frame: DataFrame, column: str, outputs: tuple[int, ...]
) -> tuple[Spec, str]:
    """Starts one flow to each output. Returns the run's spec and this worker's address."""
    worker = get_worker()
    run = _call_coordinator(Coordinator.join_run, plan, worker.address)
    if run is None:
        raise Reschedule
    for output_index, rows in enumerate(_split_partition(frame, column, outputs)):
        flow_id = plan.get_flow_id(input_index, output_index)
        data = pickle.dumps(rows, protocol=5)
        add_send(run.spec, get_coflow_client().send(run.spec, flow_id, data, run.receivers[output_index]))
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
    frames = [pickle.loads(result.flows.pop(flow_id)) for flow_id in flow_ids]
    # An empty frame can have other dtypes than the rest, which would change the result's.
    return concat([frame for frame in frames if len(frame)] or frames[:1], uniform=True)
