"""Plain values, and their conversion to and from the extension module's tuples."""

import dataclasses
import enum
import operator
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from coflow._errors import InvalidArgumentError
from coflow._flow_reader import FlowReader
from coflow._native import Spec

_UNKNOWN_HOST = 0xFFFF
_MAX_TIMEOUT_SECONDS = 24 * 3600
_MAX_AGE_SECONDS = 365 * 24 * 3600

# Any C-contiguous object with the buffer protocol; Python 3.11 has no static type for it.
Buffer = Any
Metadata = Mapping[str, str | bytes] | Iterable[tuple[str, str | bytes]]


class Status(enum.StrEnum):
    """Moves only forward: pending, then admitted or demoted, then complete or missed."""

    PENDING = "pending"
    ADMITTED = "admitted"
    DEMOTED = "demoted"
    COMPLETE = "complete"
    MISSED = "missed"


class MissReason(enum.StrEnum):
    """Why a coflow is missed."""

    NONE = "none"
    DEADLINE = "deadline"
    CANCELLED = "cancelled"
    FLOW_FAILED = "flow_failed"
    REFUSED = "refused"
    ENOUGH_REPLIES = "enough_replies"
    SHARD_FAILED = "shard_failed"
    NODE_LOST = "node_lost"


class ExpectedFlow(NamedTuple):
    """A flow of a coflow. A `receiver` of None is the lead; a `sender` of None is any host."""

    id: int
    receiver: int | None = None
    sender: int | None = None


@dataclasses.dataclass(frozen=True, slots=True)
class StatusUpdate:
    """One observation of a coflow."""

    status: Status
    at_risk: bool
    """The status may not be known before the deadline."""
    finished_late: bool
    """Missed with `finish_late`, and now wholly synced."""
    miss_reason: MissReason
    deadline: float | None
    """On the clock of `time.monotonic`; None until the host has derived it."""
    late_flows: tuple[ExpectedFlow, ...]
    """Missed, at the lead: the flows that no receiver had confirmed."""
    is_final: bool
    """No update follows."""
    unreachable_host: int | None = None
    """With `at_risk`: a receiver that has stopped responding to the lead, or cannot commit."""


@dataclasses.dataclass(frozen=True, slots=True)
class CoflowReport:
    """What this host knows of a stored coflow."""

    spec: Spec
    update: StatusUpdate | None
    """None if the outcome is unknown."""
    received_bytes: int
    sent_bytes: int
    age: float | None
    """The seconds since it ended, if this host has unreleased flows of it."""


@dataclasses.dataclass(frozen=True, slots=True)
class ReadResult:
    """The flows that this host received."""

    status: Status | None
    """Complete or missed; None if the outcome is unknown."""
    flows: dict[int, memoryview]
    """Read-only views of verified flows, ordered by id. They stay valid after `release`."""
    missing_flows: list[int]
    readers: dict[int, FlowReader] = dataclasses.field(default_factory=dict)
    """With `use_readers`, the flows as binary files; `flows` is then empty."""


def check_integer(name: str, value: int, limit: int = 2**64) -> int:
    """Returns `value` as an int if it is in range(limit)."""
    try:
        number = operator.index(value)
    except TypeError:
        raise TypeError(f"{name} must be an integer, got {value!r}") from None
    if not 0 <= number < limit:
        raise InvalidArgumentError(f"{name} must be 0 to {limit - 1}, got {number}")
    return number


def encode_timeout(name: str, seconds: float) -> int:
    if not 0 < seconds <= _MAX_TIMEOUT_SECONDS:
        raise InvalidArgumentError(
            f"{name} must be positive and at most {_MAX_TIMEOUT_SECONDS} s, got {seconds}"
        )
    return round(seconds * 1e9)


def encode_age(name: str, seconds: float) -> int:
    if not 0 <= seconds <= _MAX_AGE_SECONDS:
        raise InvalidArgumentError(f"{name} must be 0 to {_MAX_AGE_SECONDS} s, got {seconds}")
    return round(seconds * 1e9)


def encode_metadata(metadata: Metadata) -> list[tuple[bytes, bytes]]:
    def encode_text(text: str | bytes) -> bytes:
        if isinstance(text, str):
            return text.encode(errors="surrogateescape")
        if isinstance(text, bytes):
            return text
        raise TypeError(f"a key or value of metadata must be str or bytes, got {text!r}")

    pairs = metadata.items() if isinstance(metadata, Mapping) else metadata
    return [(encode_text(key), encode_text(value)) for key, value in pairs]


def decode_metadata(pairs: list[tuple[bytes, bytes]]) -> list[tuple[str, str]]:
    return [
        (key.decode(errors="surrogateescape"), value.decode(errors="surrogateescape"))
        for key, value in pairs
    ]


def encode_host(name: str, host_id: int | None) -> int:
    return _UNKNOWN_HOST if host_id is None else check_integer(name, host_id, _UNKNOWN_HOST)


def encode_flow(flow: ExpectedFlow | int) -> tuple[int, int, int]:
    if not isinstance(flow, ExpectedFlow):
        return check_integer("flow id", flow), _UNKNOWN_HOST, _UNKNOWN_HOST
    return (
        check_integer("flow id", flow.id),
        encode_host("receiver", flow.receiver),
        encode_host("sender", flow.sender),
    )


def encode_flow_ids(flow_ids: Iterable[int] | None) -> list[int]:
    """The C++ client reads an empty list as every flow, so an empty selection is an error."""
    if flow_ids is None:
        return []
    encoded = [check_integer("flow id", flow_id) for flow_id in flow_ids]
    if not encoded:
        raise InvalidArgumentError("flow_ids must not be empty; pass None for every flow")
    return encoded


def _decode_host(host_id: int) -> int | None:
    return None if host_id == _UNKNOWN_HOST else host_id


def decode_update(reply: Any) -> StatusUpdate:
    status, at_risk, finished_late, miss_reason, deadline, late_flows, is_final, host = reply
    return StatusUpdate(
        Status(status),
        at_risk,
        finished_late,
        MissReason(miss_reason),
        deadline,
        tuple(
            ExpectedFlow(flow_id, _decode_host(receiver), _decode_host(sender))
            for flow_id, receiver, sender in late_flows
        ),
        is_final,
        _decode_host(host),
    )


def decode_reports(reply: Any) -> list[CoflowReport]:
    return [
        CoflowReport(spec, update and decode_update(update), *rest) for spec, update, *rest in reply
    ]


def decode_read_result(reply: Any) -> ReadResult:
    status, flows, missing_flows, native_readers = reply
    readers = {flow_id: FlowReader(reader) for flow_id, reader in native_readers.items()}
    return ReadResult(None if status is None else Status(status), flows, missing_flows, readers)
