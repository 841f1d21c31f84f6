"""Gathers and stored coflows with deadlines: a blocking client and an asyncio client."""

from coflow._asyncio import AsyncClient, AsyncSendHandle
from coflow._blocking import Client, SendHandle
from coflow._errors import (
    CoflowError,
    ConflictError,
    DataLossError,
    InvalidArgumentError,
    MissedError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    ResourceExhaustedError,
    UnavailableError,
)
from coflow._flow_reader import FlowReader
from coflow._gather import AsyncGather, Gather, GatherUpdate, Reply, ReplyTiming
from coflow._native import ANY_VERSION, VERSION, Spec
from coflow._serving import Request
from coflow._values import CoflowReport, ExpectedFlow, MissReason, ReadResult, Status, StatusUpdate

__version__ = VERSION

__all__ = [
    "ANY_VERSION",
    "AsyncClient",
    "AsyncGather",
    "AsyncSendHandle",
    "Client",
    "CoflowError",
    "CoflowReport",
    "ConflictError",
    "DataLossError",
    "ExpectedFlow",
    "FlowReader",
    "Gather",
    "GatherUpdate",
    "InvalidArgumentError",
    "MissReason",
    "MissedError",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "ReadResult",
    "Reply",
    "ReplyTiming",
    "Request",
    "ResourceExhaustedError",
    "SendHandle",
    "Spec",
    "Status",
    "StatusUpdate",
    "UnavailableError",
]
