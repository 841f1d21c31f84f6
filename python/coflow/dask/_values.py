"""The values that the Dask client, scheduler and workers exchange about a shuffle."""

import dataclasses
from typing import Any

from coflow._values import check_integer, encode_timeout
from coflow.dask._categories import Field

METHOD_NAME = "coflow"


@dataclasses.dataclass(frozen=True)
class ShuffleOptions:
    """See `configure_shuffles`."""

    timeout: float = 600
    weight: int = 1
    finish_late: bool = True

    def __post_init__(self) -> None:
        encode_timeout("timeout", self.timeout)
        check_integer("weight", self.weight, 2**32)


@dataclasses.dataclass(frozen=True)
class ShufflePlan:
    """A shuffle in a task graph."""

    barrier_key: str
    """The key of the task between the splits and the receives. It identifies the shuffle."""
    output_count: int
    options: ShuffleOptions


@dataclasses.dataclass(frozen=True)
class ShuffleRun:
    """One execution of a plan. A shuffle that restarts gets a new run.

    A bucket is a range of consecutive outputs that one worker receives as one coflow, which has a
    flow from each worker that split an input. So no count of flows depends on the partitions.
    """

    plan: ShufflePlan
    id: int
    bucket_count: int

    def get_bucket(self, output_index: int) -> int:
        return output_index * self.bucket_count // self.plan.output_count

    def list_outputs(self, bucket: int) -> range:
        start, stop = (
            -(-index * self.plan.output_count // self.bucket_count)
            for index in (bucket, bucket + 1)
        )
        return range(start, stop)


@dataclasses.dataclass(frozen=True)
class SplitResult:
    """Identifies the segments that one execution of a split task wrote to its worker's spool."""

    run_id: int
    worker: str
    split_id: int
    bucket_sizes: list[int]
    digest: bytes
    """Equal for two executions only if they put the same rows in each output."""
    ordered_dtypes: dict[Field, Any]


@dataclasses.dataclass(frozen=True)
class Routing:
    """The result of the barrier. Workers are identified by their addresses."""

    run: ShuffleRun
    senders: tuple[str, ...]
    """A worker's index here is the id of its flow in each coflow."""
    receivers: tuple[str, ...]
    """The worker of each bucket."""
    ordered_dtypes: dict[Field, Any] = dataclasses.field(default_factory=dict, compare=False)
    """The outputs' dtype for each field whose ordered categories differ between the inputs."""
