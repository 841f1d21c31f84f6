"""The values that the Dask client, scheduler and workers exchange about a shuffle."""

import dataclasses
from collections.abc import Iterator

from coflow import ExpectedFlow, InvalidArgumentError, Spec
from coflow._native import MAX_FLOW_COUNT
from coflow._values import encode_timeout

_MAX_GROUP_COUNT = 8


@dataclasses.dataclass(frozen=True)
class ShuffleOptions:
    """See `configure_shuffles`."""

    timeout: float = 600
    weight: int = 1
    finish_late: bool = True

    def __post_init__(self) -> None:
        encode_timeout("timeout", self.timeout)


@dataclasses.dataclass(frozen=True)
class ShufflePlan:
    """A shuffle in a task graph. It has one flow from each input partition to each output.

    The outputs are divided into groups, and the flows of a group are one coflow. The ports finish
    one coflow after another, so workers can process a group while the later ones are in transit.
    """

    barrier_key: str
    """The key of the task between the sends and the receives. It identifies the shuffle."""
    input_count: int
    output_count: int
    options: ShuffleOptions

    def __post_init__(self) -> None:
        if self.input_count * self.output_count > MAX_FLOW_COUNT:
            raise InvalidArgumentError(
                f"the product of the input and output partition counts must be at most "
                f"{MAX_FLOW_COUNT}, got {self.input_count} x {self.output_count}; repartition first"
            )

    @property
    def group_count(self) -> int:
        return min(self.output_count, _MAX_GROUP_COUNT)

    def get_group(self, output_index: int) -> int:
        return output_index % self.group_count

    def get_flow_id(self, input_index: int, output_index: int) -> int:
        return output_index * self.input_count + input_index

    def list_flows(self, group: int, receivers: tuple[int, ...]) -> Iterator[ExpectedFlow]:
        for output in range(group, self.output_count, self.group_count):
            for input_index in range(self.input_count):
                yield ExpectedFlow(self.get_flow_id(input_index, output), receivers[output])


@dataclasses.dataclass(frozen=True)
class ShuffleRun:
    """One execution of a plan. A shuffle that restarts gets a new run, with new coflows."""

    plan: ShufflePlan
    specs: tuple[Spec, ...]
    """The coflow of each group."""
    receivers: tuple[int, ...]
    """The id of the host that receives each output partition."""

    @property
    def id(self) -> int:
        return self.specs[0].id

    def get_spec(self, output_index: int) -> Spec:
        return self.specs[self.plan.get_group(output_index)]
