"""A host's history: one JSON object per line, for each request of its job and each response."""

import contextlib
import json
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import coflow

Record = dict[str, Any]


def load_records(path: Path) -> list[Record]:
    """Returns the records of `path`, without a line that a kill has truncated."""
    return [json.loads(line[:-1]) for line in path.read_text().splitlines() if line.endswith("\t")]


class History:
    """Appends without buffering, so that a record survives a kill of the job."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)
        self.record_count = 0

    def close(self) -> None:
        self._file.close()

    def append_record(self, kind: str, **fields: Any) -> Record:
        self.record_count += 1
        record = {"kind": kind, "time": time.time(), **fields}
        self._file.write(f"\n{json.dumps(record)}\t".encode())  # The tab marks a whole record.
        return record

    @contextlib.contextmanager
    def record_call(self, method: str, coflow_id: int, **arguments: Any) -> Iterator[Record]:
        """Records a request before the block, and the yielded result or a CoflowError after it."""
        result: Record = {"call": uuid.uuid4().hex[:12]}
        self.append_record("call", method=method, id=coflow_id, **result, **arguments)
        try:
            yield result
        except coflow.CoflowError as error:
            result.update(error=type(error).__name__, message=str(error))
        self.append_record("return", **result)
