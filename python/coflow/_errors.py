"""One exception class for each error code of the client."""


class CoflowError(Exception):
    """The base class of every error that the client or the daemon reports."""


class InvalidArgumentError(CoflowError, ValueError):
    """An argument is out of range or malformed."""


class PermissionDeniedError(CoflowError):
    """The coflow belongs to another user."""


class NotFoundError(CoflowError):
    """The coflow, flow or file does not exist."""


class ConflictError(CoflowError):
    """Another attempt of the flow, or another flow list, was accepted."""


class ResourceExhaustedError(CoflowError):
    """A quota or the disk is full."""


class MissedError(CoflowError):
    """The flow's coflow missed its deadline or was cancelled."""


class OutcomeUnknownError(CoflowError):
    """The status cannot be established. Recovered flows stay readable."""


class DataLossError(CoflowError):
    """A truncated source, a checksum mismatch or an unrecoverable flow."""


class UnavailableError(CoflowError):
    """The client is closed, or the local daemon or the path to a peer is unusable."""


_CLASS_BY_CODE: dict[str, type[CoflowError]] = {
    "invalid_argument": InvalidArgumentError,
    "permission_denied": PermissionDeniedError,
    "not_found": NotFoundError,
    "conflict": ConflictError,
    "resource_exhausted": ResourceExhaustedError,
    "missed": MissedError,
    "outcome_unknown": OutcomeUnknownError,
    "data_loss": DataLossError,
    "unavailable": UnavailableError,
}


def create_error(code: str, message: str) -> CoflowError:
    """Called by the extension module with the name of a C++ ErrorCode."""
    return _CLASS_BY_CODE.get(code, CoflowError)(message)


def encode_error(error: BaseException) -> tuple[str, bytes]:
    """Returns the code and the message from which `create_error` builds the caller's exception."""
    codes = (code for code, error_class in _CLASS_BY_CODE.items() if isinstance(error, error_class))
    try:
        text = str(error)
    except BaseException:  # It must not end the handler's thread.
        text = "<exception str() failed>"
    message = text if isinstance(error, CoflowError) else f"{type(error).__name__}: {text}"
    return next(codes, "internal"), message.encode(errors="backslashreplace")
