"""The coflows by which a worker receives its buckets. The worker's host is their lead."""

import contextlib
import dataclasses
import secrets
import threading
from collections import defaultdict
from collections.abc import Callable

from coflow import (
    CoflowError,
    ConflictError,
    DataLossError,
    FlowReader,
    MissedError,
    MissReason,
    ReadResult,
    Spec,
)
from coflow._waiting import wait_for_reply
from coflow.dask._bucket_contents import BucketContents, load_bucket
from coflow.dask._connection import get_coflow_client
from coflow.dask._daemon_monitor import CHECK_INTERVAL_SECONDS, DaemonMonitor
from coflow.dask._frames import DataFrame
from coflow.dask._values import ShuffleRun

# Frees the flows of a worker that has crashed.
_RETENTION_SECONDS = 24 * 3600
# A worker's deadlines are spread over the end of the timeout. With equal timeouts, all buckets of
# the worker that opened its coflows first would precede the first of any other.
_DEADLINE_SPREAD_FRACTION = 1 / 8
_MAX_DEADLINE_SPREAD_SECONDS = 8


@dataclasses.dataclass
class _Bucket:
    read_lock: threading.Lock = dataclasses.field(default_factory=threading.Lock)
    spec: Spec | None = None
    """The coflow, from its opening until it has been read."""
    attempt: int = -1
    """The number of the transfer that opened the last coflow."""
    send_error: Exception | None = None
    contents: BucketContents | None = None
    """The rows, while `unread_outputs` is not empty."""
    unread_outputs: set[int] = dataclasses.field(default_factory=set)


def _cancel_coflow(spec: Spec) -> None:
    with contextlib.suppress(CoflowError):  # A daemon that restarted has forgotten the coflow.
        get_coflow_client().cancel(spec)


def _discard_coflow(spec: Spec) -> None:
    _cancel_coflow(spec)
    get_coflow_client().release_lazily(spec)


def _read_coflow(spec: Spec, flow_count: int, deadline: float) -> ReadResult:
    operation, decode = get_coflow_client()._start_read(spec, range(flow_count), use_readers=True)
    monitor = DaemonMonitor(needs_storage=True, deadline=deadline)
    try:
        while True:
            with contextlib.suppress(TimeoutError):
                return decode(wait_for_reply(operation, timeout=CHECK_INTERVAL_SECONDS))
            monitor.check_daemon()
    except BaseException:
        operation.abandon()
        raise


class Inbox:
    """Thread-safe. Every method can block."""

    def __init__(self, run: ShuffleRun, spill_directory: str) -> None:
        self._run = run
        self._spill_directory = spill_directory
        # In the order of their transfers.
        self._buckets: defaultdict[int, _Bucket] = defaultdict(_Bucket)
        self._deferred_outputs: set[int] = set()
        self._lock = threading.Lock()
        self._is_closed = False

    def open_coflows(self, buckets: list[int], flow_count: int, attempt: int) -> list[Spec]:
        """The ports serve `buckets` in this order, interleaved with those of other workers."""
        client, options = get_coflow_client(), self._run.plan.options
        # A request waits for a daemon that is restarting, which create_spec would not.
        # With `running_only` it needs no quorum of the host's witnesses.
        client.find_coflows(coflow_id=0, running_only=True)
        spread = min(options.timeout * _DEADLINE_SPREAD_FRACTION, _MAX_DEADLINE_SPREAD_SECONDS)
        specs = []
        with self._lock:
            if self._is_closed:
                raise DataLossError(f"shuffle {self._run.plan.barrier_key} has ended")
            # The calls of several attempts can wait for the daemon, and then run in any order.
            if any(self._buckets[bucket].attempt > attempt for bucket in buckets):
                raise ConflictError(f"a later attempt than {attempt} has opened the coflows")
            for rank, bucket in enumerate(buckets):
                state = self._buckets[bucket]
                state.attempt = attempt
                if state.spec is not None:
                    _discard_coflow(state.spec)
                state.send_error = None
                state.spec = client.create_spec(
                    secrets.randbits(48),
                    range(flow_count),
                    retention=_RETENTION_SECONDS,
                    recomputable=True,
                    timeout=options.timeout - spread * (1 - rank / len(buckets)),
                    weight=options.weight,
                    finish_late=options.finish_late,
                )
                client.open(state.spec, range(flow_count))
                specs.append(state.spec)
        return specs

    def fail_coflow(self, bucket: int, spec: Spec, send_error: Exception) -> None:
        """Ends the wait for a coflow that one of its senders cannot complete."""
        with self._lock:
            if self._buckets[bucket].spec != spec:
                return
            self._buckets[bucket].send_error = send_error
        _cancel_coflow(spec)

    def defer_output(self, output_index: int, thread_count: int) -> bool:
        """Returns True, once for an output, if `thread_count` unread buckets precede its own."""
        with self._lock:
            pending = [bucket for bucket, state in self._buckets.items() if state.spec is not None]
            if (
                self._run.get_bucket(output_index) not in pending[thread_count:]
                or output_index in self._deferred_outputs
            ):
                return False
            self._deferred_outputs.add(output_index)
            return True

    def read_output(
        self,
        output_index: int,
        flow_count: int,
        deadline: float,
        start_transfer: Callable[[int], None],
    ) -> DataFrame:
        """Calls `start_transfer` with the bucket if it has no coflow, as after a failed read.

        It waits for a stalled disk until `deadline`, a value of `time.monotonic`.
        """
        bucket = self._run.get_bucket(output_index)
        outputs = self._run.list_outputs(bucket)
        with self._lock:
            state = self._buckets[bucket]
        with state.read_lock:
            if state.contents is None:
                try:
                    if state.spec is None:
                        start_transfer(bucket)
                    readers = self._read_flows(state, flow_count, deadline)
                    state.contents = load_bucket(readers, len(outputs), self._spill_directory)
                finally:
                    with self._lock:
                        spec, state.spec = state.spec, None
                    if spec is not None:
                        _discard_coflow(spec)
                state.unread_outputs = set(outputs)
            contents = state.contents
            state.unread_outputs.discard(output_index)
            if not state.unread_outputs:
                state.contents = None
        return contents.build_output(output_index - outputs.start)

    def close(self) -> None:
        """Frees the coflows, which ends any wait in `read_output`."""
        with self._lock:
            self._is_closed = True
            specs = [state.spec for state in self._buckets.values() if state.spec is not None]
        for spec in specs:
            _discard_coflow(spec)

    def _read_flows(self, state: _Bucket, flow_count: int, deadline: float) -> list[FlowReader]:
        client, spec = get_coflow_client(), state.spec
        assert spec is not None
        result = _read_coflow(spec, flow_count, deadline)
        if len(result.readers) == flow_count:
            return list(result.readers.values())
        options, reason = self._run.plan.options, client.get_status(spec).miss_reason
        if reason == MissReason.DEADLINE and not options.finish_late:
            raise MissedError(f"the shuffle missed its timeout of {options.timeout} s")
        raise state.send_error or DataLossError(
            f"coflow {spec.id} lacks the flows {result.missing_flows}; its miss reason is {reason}"
        )
