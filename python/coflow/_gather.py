"""The caller's side of a gather: its replies, its updates, and the handles that yield them."""

import dataclasses
import struct
from collections.abc import AsyncIterator, Generator, Iterator
from typing import Any, NamedTuple, Self

from coflow._errors import CoflowError
from coflow._native import StartedGather
from coflow._values import Buffer, MissReason, Status
from coflow._waiting import wait_for_reply


@dataclasses.dataclass(frozen=True, slots=True)
class ReplyTiming:
    """The parts of one shard's latency, in seconds. A time that is unknown is None.

    They add up to the time from the start of the gather to the reply's arrival in this process.
    """

    request_delay: float | None = None
    """Until the request left for the replica that answered."""
    network_time: float | None = None
    """In both directions, with relays, grants and retries."""
    host_delay: float | None = None
    """The replica's node was paused or short of CPU."""
    queue_time: float | None = None
    """The wait for a worker."""
    handler_time: float | None = None
    callback_delay: float | None = None
    """From the reply's arrival on this host to its arrival in this process."""
    attempt_count: int = 0
    """The replicas that were asked: one, and any hedges and failovers. 0 if it is unknown."""
    retry_count: int = 0
    """The requests that were repeated, because a response was overdue."""


_TIMING_FORMAT = struct.Struct("8q")


class _ReplyFields(NamedTuple):
    shard_index: int
    host: int
    """The replica that answered."""
    payload: Buffer
    """Bytes, or a memoryview with `zero_copy`. Empty if there is an error."""
    error: CoflowError | None


class Reply(_ReplyFields):
    """The result of one shard: its verified reply, or the error of the last replica tried.

    It is a tuple of its four fields, which `timing` is not one of.
    """

    _packed_timing: bytes | None = None

    @property
    def timing(self) -> ReplyTiming:
        """Where the shard's time went."""
        if self._packed_timing is None:
            return ReplyTiming()
        *times, attempt_count, retry_count = _TIMING_FORMAT.unpack(self._packed_timing)
        values: list[Any] = [time / 1e9 if time >= 0 else None for time in times]
        return ReplyTiming(*values + [attempt_count, retry_count])


@dataclasses.dataclass(frozen=True, slots=True)
class GatherUpdate:
    """One observation of a gather."""

    status: Status
    at_risk: bool
    """The deadline is near and replies are still absent."""
    miss_reason: MissReason
    deadline: float
    """On the clock of `time.monotonic`."""
    reply_count: int
    """The replies so far, not counting errors."""
    absent_shards: list[int]
    """If the status is missed: the indexes of the shards that failed or have no result."""
    version: str = ""
    """In the final update: the version of the replies, which a later phase passes as `version`."""

    @property
    def is_final(self) -> bool:
        """No reply or update follows."""
        return self.status in (Status.COMPLETE, Status.MISSED)


def _decode_update(fields: Any) -> GatherUpdate:
    status, at_risk, miss_reason, *others = fields
    return GatherUpdate(Status(status), at_risk, MissReason(miss_reason), *others)


def _decode_event(fields: Any) -> Reply | GatherUpdate:
    if len(fields) != 2:
        return _decode_update(fields)
    reply = tuple.__new__(Reply, fields[0])
    reply._packed_timing = fields[1]
    return reply


class _BaseGather:
    __slots__ = ("_native", "_client")

    def __init__(self, native: StartedGather, client: Any) -> None:
        self._native = native
        self._client = client  # Also prevents its garbage collection, which would close it.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.cancel()

    def cancel(self) -> None:
        """Ends the gather, unless it has ended, and tells the handlers that still run."""
        self._native.cancel()

    def is_done(self) -> bool:
        """Returns True if the gather has ended."""
        return self._native.outcome.has_reply(0)

    def _get_events(self, index: int) -> tuple[list[Reply | GatherUpdate], bool]:
        """Returns the events that have arrived, from `index` on, and whether the last is final."""
        events = list(map(_decode_event, self._native.events.get_replies(index)))
        last_event = events[-1] if events else None
        return events, isinstance(last_event, GatherUpdate) and last_event.is_final


class Gather(_BaseGather):
    """A gather that has been started. Leaving its `with` block cancels it; dropping it does not."""

    __slots__ = ()

    def __iter__(self) -> Iterator[Reply]:
        """Yields each shard's result as it arrives, until the gather ends."""
        return (event for event in self.watch() if isinstance(event, Reply))

    def watch(self) -> Iterator[Reply | GatherUpdate]:
        """Yields the results and each change of the status, in order, up to the final update."""
        index, is_final = 0, False
        while not is_final:
            events, is_final = self._get_events(index)
            if not events:
                wait_for_reply(self._native.events, index)
            yield from events
            index += len(events)

    def wait(self, timeout: float | None = None) -> GatherUpdate:
        """Returns the final update, or raises TimeoutError after `timeout` seconds."""
        return _decode_update(wait_for_reply(self._native.outcome, timeout=timeout))


class AsyncGather(_BaseGather):
    """`Gather` for an AsyncClient. Awaiting it is `Gather.wait`."""

    __slots__ = ()

    def __aiter__(self) -> AsyncIterator[Reply]:
        return self._iterate_events(Reply)

    def watch(self) -> AsyncIterator[Reply | GatherUpdate]:
        """See `Gather.watch`."""
        return self._iterate_events(object)

    def __await__(self) -> Generator[Any, None, GatherUpdate]:
        fields = yield from self._client._wait_for_reply(self._native.outcome).__await__()
        return _decode_update(fields)

    async def _iterate_events(self, event_class: type) -> AsyncIterator[Any]:
        index, is_final = 0, False
        while not is_final:
            events, is_final = self._get_events(index)
            if not events:
                await self._client._wait_for_reply(self._native.events, index)
            for event in events:
                if isinstance(event, event_class):
                    yield event
            index += len(events)
