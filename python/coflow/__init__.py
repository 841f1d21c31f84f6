"""Deadline coflows: a blocking client and an asyncio client for the local coflowd."""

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
from coflow._native import VERSION, Spec
from coflow._values import ExpectedFlow, MissReason, ReadResult, Status, StatusUpdate

__version__ = VERSION

__all__ = [
    "AsyncClient",
    "AsyncSendHandle",
    "Client",
    "CoflowError",
    "ConflictError",
    "DataLossError",
    "ExpectedFlow",
    "InvalidArgumentError",
    "MissReason",
    "MissedError",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "ReadResult",
    "ResourceExhaustedError",
    "SendHandle",
    "Spec",
    "Status",
    "StatusUpdate",
    "UnavailableError",
]
