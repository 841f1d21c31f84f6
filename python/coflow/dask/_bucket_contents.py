"""The rows of a received bucket, from its read until its last output has been built.

Dask cannot spill them, and pauses a worker whose memory is high, so a large bucket is in a file.
"""

import pickle
import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator, Sequence

from distributed.protocol.pickle import dumps

from coflow import FlowReader
from coflow.dask._frames import DataFrame, Segment, extract_output, join_segments
from coflow.dask._spool import decode_flows, iterate_segments

# The largest bucket that stays in memory, and the size of a batch of a larger one's segments.
_MAX_RESIDENT_BYTES = 8 << 20


class _FlowView:
    """A flow that is read only when it is sliced."""

    def __init__(self, reader: FlowReader) -> None:
        self._reader = reader

    def __len__(self) -> int:
        return self._reader.size

    def __getitem__(self, byte_range: slice) -> memoryview:
        start, stop, _ = byte_range.indices(len(self))
        buffer = bytearray(stop - start)
        self._reader.seek(start)
        self._reader.readinto(buffer)
        return memoryview(buffer)


class _ResidentContents:
    def __init__(self, flows: Sequence[_FlowView]) -> None:
        self._segments, self._default_template = decode_flows(flow[:] for flow in flows)

    def build_output(self, index: int) -> DataFrame:
        return join_segments(self._segments, index, self._default_template)


def _batch_segments(
    segments: Iterable[tuple[bytes, Segment, int]]
) -> Iterator[list[tuple[bytes, Segment]]]:
    batch, batch_size = [], 0
    for template, segment, size in segments:
        batch.append((template, segment))
        batch_size += size
        if batch_size >= _MAX_RESIDENT_BYTES:
            yield batch
            batch, batch_size = [], 0
    yield batch


class _SpilledContents:
    """An unnamed file with one pickle for each batch of segments and each output."""

    def __init__(self, flows: Sequence[_FlowView], output_count: int, directory: str) -> None:
        self._file = tempfile.TemporaryFile(dir=directory)
        # Several threads build outputs, so the last reference closes the file.
        weakref.finalize(self, self._file.close)
        self._lock = threading.Lock()
        self._offsets_by_output: list[list[int]] = [[] for _ in range(output_count)]
        segments, self._default_template = iterate_segments(flows)
        for batch in _batch_segments(segments):
            for index, offsets in enumerate(self._offsets_by_output):
                if output_segments := extract_output(batch, index):
                    offsets.append(self._file.tell())
                    self._file.write(dumps(output_segments, protocol=5))
        self._file.flush()

    def build_output(self, index: int) -> DataFrame:
        segments = []
        with self._lock:
            for offset in self._offsets_by_output[index]:
                self._file.seek(offset)
                segments += pickle.load(self._file)
        return join_segments(segments, 0, self._default_template)


BucketContents = _ResidentContents | _SpilledContents


def load_bucket(readers: Iterable[FlowReader], output_count: int, directory: str) -> BucketContents:
    """The result is thread-safe, and does not use `readers`."""
    flows = list(map(_FlowView, readers))
    if output_count == 1 or sum(map(len, flows)) <= _MAX_RESIDENT_BYTES:
        return _ResidentContents(flows)
    return _SpilledContents(flows, output_count, directory)
