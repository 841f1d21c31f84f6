"""The planned changes of a run's membership, from which every host derives the same host lists."""

import dataclasses
import math
import re
import tomllib
from pathlib import Path

CHANGE_KINDS = ["add", "drain", "lose", "remove"]
# The time between the addition of a host and its first work, in which the other hosts reload.
JOIN_SECONDS = 3


@dataclasses.dataclass(frozen=True)
class Change:
    kind: str
    host: int
    offset: float  # Seconds from the start of the run.


def parse_change(text: str) -> Change:
    match = re.fullmatch(r"(\w+):(\d+)@([\d.]+)", text)
    if not match or match[1] not in CHANGE_KINDS:
        raise ValueError(f"change {text!r} is not KIND:HOST@SECONDS with a KIND in {CHANGE_KINDS}")
    return Change(match[1], int(match[2]), float(match[3]))


@dataclasses.dataclass(frozen=True)
class Membership:
    host_count: int
    start_time: float
    changes: list[Change]

    def get_time(self, host: int, *kinds: str, default: float = math.inf) -> float:
        """Returns the Unix time of the first change of `host` that has one of `kinds`."""
        offsets = [c.offset for c in self.changes if c.host == host and c.kind in kinds]
        return self.start_time + min(offsets, default=default)

    def get_add_time(self, host: int) -> float:
        return self.get_time(host, "add", default=-math.inf)

    def get_leave_time(self, host: int) -> float:
        return self.get_time(host, "drain", "lose", "remove")

    def list_members(self, now: float) -> list[int]:
        """Returns the hosts of the cluster file. Gathers list them even after they have left."""
        hosts = range(self.host_count)
        return [h for h in hosts if self.get_add_time(h) <= now < self.get_time(h, "remove")]

    def list_active_hosts(self, now: float) -> list[int]:
        members = self.list_members(now - JOIN_SECONDS)
        return [host for host in members if now < self.get_leave_time(host)]

    def list_storage_hosts(self, now: float) -> list[int]:
        """Omits hosts that will be drained, because a drain waits for the flows received there."""
        return [h for h in self.list_active_hosts(now) if self.get_time(h, "drain") == math.inf]

    def write_cluster_file(self, source: Path, destination: Path, now: float) -> None:
        """Copies `source`, whose last sections must be its hosts, with the current members."""
        settings, *entries = source.read_text().split("[[hosts]]")
        if "key_file" not in tomllib.loads(settings):
            settings = f'key_file = "{source.resolve().with_name("cluster.key")}"\n{settings}'
        members = self.list_members(now)
        entries = [entry for entry in entries if tomllib.loads(entry)["id"] in members]
        temporary = destination.with_suffix(".new")
        temporary.write_text("[[hosts]]".join([settings, *entries]))
        temporary.replace(destination)
