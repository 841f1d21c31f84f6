"""The files in which a worker collects its segments, one for each bucket. Each becomes a flow.

A file is a sequence of segments, then a pickled index of those that count, then the index's size.
A segment is a pickle whose arrays follow it, so that decoding it copies none of them.
"""

import dataclasses
import hashlib
import operator
import os
import pickle
import shutil
import struct
import tempfile
import threading
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, Protocol

from distributed.protocol.pickle import dumps

from coflow.dask._digest import add_array
from coflow.dask._frames import Segment

_ALIGNMENT = 16
_PADDING = bytes(_ALIGNMENT)
_INDEX_SIZE = struct.Struct("<Q")
_MAX_BUFFERS_PER_WRITE = os.sysconf("SC_IOV_MAX")


class Flow(Protocol):
    def __len__(self) -> int:
        ...

    def __getitem__(self, byte_range: slice, /) -> memoryview:
        ...


class _Extent(NamedTuple):
    offset: int
    part_sizes: list[int]


@dataclasses.dataclass
class _Split:
    input_index: int
    template: bytes
    extent_by_bucket: dict[int, _Extent]


def _pickle_in_parts(value: Any) -> list[Any]:
    """Returns the pickle, and then the buffers of its arrays.

    Unlike `pickle`, Dask's `dumps` includes the classes that only the client can import.
    """
    arrays: list[pickle.PickleBuffer] = []
    header = dumps(value, protocol=5, buffer_callback=arrays.append)
    return [header, *(array.raw() for array in arrays)]


def _write_buffers(descriptor: int, buffers: list[Any], offset: int) -> None:
    while buffers:
        written_size = os.pwritev(descriptor, buffers[:_MAX_BUFFERS_PER_WRITE], offset)
        offset += written_size
        while buffers and len(buffers[0]) <= written_size:
            written_size -= len(buffers.pop(0))
        if written_size:
            buffers[0] = memoryview(buffers[0])[written_size:]


class Spool:
    """Thread-safe. Dask may run a split task twice, so `select_splits` names those that count."""

    def __init__(self, parent_directory: str, bucket_count: int) -> None:
        self._directory = tempfile.mkdtemp(prefix="coflow-shuffle-", dir=parent_directory)
        self._lock = threading.Lock()
        self._file_sizes = [0] * bucket_count
        self._splits: list[_Split] = []
        self._selected_splits: list[_Split] = []
        self._template_candidate: tuple[bool, int, bytes] | None = None
        self._flow_size_by_bucket: dict[int, int] = {}
        self._templates: dict[bytes, bytes] = {}

    def add_split(
        self, input_index: int, template: bytes, segments: Iterable[tuple[int, Segment]]
    ) -> tuple[int, list[int], bytes]:
        """Returns the split's id, the bytes that it added to each bucket, and its rows' digest."""
        digest = hashlib.sha1(usedforsecurity=False)
        extent_by_bucket = {}
        bucket_sizes = [0] * len(self._file_sizes)
        for bucket, segment in segments:
            for array in [bucket, *segment.row_offsets], *segment.arrays:
                add_array(digest, array)
            parts = _pickle_in_parts(tuple(segment))
            buffers = [b for part in parts for b in (part, _PADDING[: -len(part) % _ALIGNMENT])]
            offset, bucket_sizes[bucket] = self._append_buffers(bucket, buffers)
            extent_by_bucket[bucket] = _Extent(offset, list(map(len, parts)))
        with self._lock:
            # Equal templates become one object, which a pickle contains once.
            template = self._templates.setdefault(template, template)
            self._splits.append(_Split(input_index, template, extent_by_bucket))
            return len(self._splits) - 1, bucket_sizes, digest.digest()

    def select_splits(self, split_ids: list[int]) -> None:
        self._selected_splits = [self._splits[split_id] for split_id in split_ids]
        # An input without rows can have other dtypes, so empty outputs follow the first with rows.
        self._template_candidate = min(
            (not split.extent_by_bucket, split.input_index, split.template)
            for split in self._selected_splits
        )

    def finish_flow(self, bucket: int) -> tuple[str, int]:
        """Returns the path of the bucket's file, and the size of the prefix that is its flow."""
        if bucket not in self._flow_size_by_bucket:
            entries = [
                (split.input_index, split.template, *split.extent_by_bucket[bucket])
                for split in self._selected_splits
                if bucket in split.extent_by_bucket
            ]
            index = pickle.dumps((self._template_candidate, entries))
            offset, size = self._append_buffers(bucket, [index, _INDEX_SIZE.pack(len(index))])
            self._flow_size_by_bucket.setdefault(bucket, offset + size)
        return self._get_path(bucket), self._flow_size_by_bucket[bucket]

    def delete(self) -> None:
        # A concurrent `add_split` fails once the directory is renamed, so it leaves no file behind.
        os.rename(self._directory, f"{self._directory}.deleted")
        shutil.rmtree(f"{self._directory}.deleted", ignore_errors=True)

    def _get_path(self, bucket: int) -> str:
        return f"{self._directory}/{bucket}"

    def _append_buffers(self, bucket: int, buffers: list[Any]) -> tuple[int, int]:
        """Returns their offset and total size."""
        size = sum(map(len, buffers))
        with self._lock:
            offset = self._file_sizes[bucket]
            self._file_sizes[bucket] += size
        descriptor = os.open(self._get_path(bucket), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            _write_buffers(descriptor, buffers, offset)
        finally:
            os.close(descriptor)
        return offset, size


def _decode_segment(flow: Flow, offset: int, part_sizes: list[int]) -> Segment:
    parts = []
    for size in part_sizes:
        parts.append(flow[offset : offset + size])
        offset += size + -size % _ALIGNMENT
    return Segment(*pickle.loads(parts[0], buffers=parts[1:]))


def iterate_segments(flows: Iterable[Flow]) -> tuple[Iterator[tuple[bytes, Segment, int]], bytes]:
    """Returns each input's template, segment and size, in order, and an empty output's template."""
    entries, template_candidates = [], []
    for flow in flows:
        index_end = len(flow) - _INDEX_SIZE.size
        (index_size,) = _INDEX_SIZE.unpack(flow[index_end:])
        template_candidate, flow_entries = pickle.loads(flow[index_end - index_size : index_end])
        template_candidates.append(template_candidate)
        entries += [(*entry, flow) for entry in flow_entries]
    segments = (
        (template, _decode_segment(flow, offset, part_sizes), sum(part_sizes))
        for _, template, offset, part_sizes, flow in sorted(entries, key=operator.itemgetter(0))
    )
    return segments, min(template_candidates)[-1]


def decode_flows(flows: Iterable[Flow]) -> tuple[list[tuple[bytes, Segment]], bytes]:
    """As `iterate_segments`, but decodes every segment at once."""
    segments, default_template = iterate_segments(flows)
    return [(template, segment) for template, segment, _ in segments], default_template
