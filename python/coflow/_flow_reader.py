"""A received flow as a binary file."""

import io
from typing import Any

from coflow import _native
from coflow._errors import InvalidArgumentError


class FlowReader(io.RawIOBase):
    """A verified flow, as a seekable file that stays readable after `release`.

    A read raises DataLossError if the node's disk has failed since the flow was verified.
    """

    def __init__(self, reader: _native.FlowReader) -> None:
        super().__init__()
        self._reader: _native.FlowReader | None = reader
        self._position = 0
        self.size = reader.size

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        origins = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self.size}
        if whence not in origins or origins[whence] + offset < 0:
            raise InvalidArgumentError(f"offset {offset} and whence {whence} give no position")
        self._position = origins[whence] + offset
        return self._position

    def readinto(self, buffer: Any, /) -> int:
        if self._reader is None:
            raise ValueError("the FlowReader is closed")
        destination = memoryview(buffer).cast("B")[: max(0, self.size - self._position)]
        if destination:
            self._reader.read_into(self._position, destination)
        self._position += len(destination)
        return len(destination)

    def close(self) -> None:
        """Lets the node's file system free a flow that has been released."""
        self._reader = None
        super().close()
