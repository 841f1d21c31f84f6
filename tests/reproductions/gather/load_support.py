"""Shared code of the reproductions that apply a fault under a verified load of gathers."""

import collections
import json
import subprocess
import time
import zlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from replica_support import Cluster, SetupError, run_command, run_reproduction  # noqa: F401
from replica_support import SERVICE, start_server, sum_metric  # noqa: F401

STATUS_RANKS = {"pending": 0, "admitted": 1, "demoted": 1, "complete": 2, "missed": 2}

# A request is a line of JSON and padding. The options under `hosts` override the others there.
SERVER_SOURCE = """
import json, os, signal, sys, time, zlib
import coflow

directory, name = os.path.split(sys.argv[1])
host = name.removesuffix(".sock")
log_descriptor = os.open(f"{directory}/runs.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

def handle_request(request):
    payload = request.payload
    options = json.loads(payload[: payload.index(b"\\n")])
    os.write(log_descriptor, f"{options['id']} {request.shard_index} {host}\\n".encode())
    options |= options.get("hosts", {}).get(host, {})
    if "handler_time" in options:
        request.wait_for_cancellation(options["handler_time"])
    if "stall_end_time" in options:
        time.sleep(max(0, options["stall_end_time"] - time.monotonic()))
    if "crash_delay" in options:
        time.sleep(options["crash_delay"])
        os.kill(os.getpid(), signal.SIGKILL)
    if "error" in options:
        raise getattr(coflow, options["error"])("injected error")
    block = f"{host} {request.shard_index} {zlib.crc32(payload)};".encode()
    return block * (1 + options.get("reply_size", 0) // len(block))

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
client = coflow.Client(sys.argv[1])
client.serve("search", handle_request, thread_count=THREAD_COUNT)
print("ready", flush=True)
signal.sigwait([signal.SIGTERM])
client.close()
"""


def start_servers(
    cluster: Any, hosts: Iterable[int], thread_count: int = 16
) -> "dict[int, subprocess.Popen[bytes]]":
    source = SERVER_SOURCE.replace("THREAD_COUNT", str(thread_count))
    return {host: start_server(cluster, [host], source) for host in hosts}


def make_zone_shards(shard_count: int, zone_size: int, zone_count: int = 3) -> list[list[int]]:
    """Each shard has a replica in each zone. The first zone starts at host 1."""
    return [
        [1 + zone * zone_size + index % zone_size for zone in range(zone_count)]
        for index in range(shard_count)
    ]


@dataclass
class Outcome:
    id: int
    lead: int
    start_time: float
    status: str = "pending"
    miss_reason: str = ""
    reply_count: int = 0
    errors: list[str] = field(default_factory=list)


class Load:
    """Runs gathers, and checks their replies and statuses. `options` go into each new request."""

    last_id = 0

    def __init__(self, cluster: Any, shards: list[list[int]], timeout: float, **options: Any):
        self.cluster = cluster
        self.shards = shards
        self.timeout = timeout
        self.options = options
        self.leads = [0]
        self.gather_options: dict[str, Any] = {}
        self.violations: list[str] = []

    def start_gather(self, lead: int, **options: Any) -> tuple[Outcome, bytes, Any]:
        Load.last_id += 1
        outcome = Outcome(Load.last_id, lead, time.monotonic())
        options = self.options | options | {"id": outcome.id}
        request = json.dumps(options).encode() + b"\n" + bytes(options.get("request_size", 0))
        gather = self.cluster.get_client(lead).gather(
            SERVICE, self.shards, request, timeout=self.timeout, **self.gather_options
        )
        return outcome, request, gather

    def finish_gather(self, outcome: Outcome, request: bytes, gather: Any) -> Outcome:
        checksum = zlib.crc32(request)
        shard_indexes = set()
        for event in gather.watch():
            if isinstance(event, self.cluster.coflow.GatherUpdate):
                if STATUS_RANKS[event.status] < STATUS_RANKS[outcome.status]:
                    self.violations.append(f"{outcome} became {event.status}")
                outcome.status, outcome.miss_reason = str(event.status), str(event.miss_reason)
                continue
            if event.shard_index in shard_indexes:
                self.violations.append(f"{outcome} has two results for {event.shard_index}")
            shard_indexes.add(event.shard_index)
            if event.error:
                outcome.errors.append(f"{event.host}: {event.error}")
                continue
            outcome.reply_count += 1
            block = f"{event.host} {event.shard_index} {checksum};".encode()
            if event.payload != block * max(1, len(event.payload) // len(block)):
                self.violations.append(f"{outcome} has a wrong reply for {event.shard_index}")
        if outcome.status == "complete" and outcome.reply_count < len(self.shards):
            self.violations.append(f"{outcome} lacks replies")
        return outcome

    def run(self, duration: float, rate: float) -> list[Outcome]:
        """The leads take turns."""
        gathers: collections.deque[tuple[Outcome, bytes, Any]] = collections.deque()
        outcomes = []
        start_time = time.monotonic()
        for index in range(round(duration * rate)):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            gathers.append(self.start_gather(self.leads[index % len(self.leads)]))
            while gathers and gathers[0][2].is_done():
                outcomes.append(self.finish_gather(*gathers.popleft()))
        return outcomes + [self.finish_gather(*gather) for gather in gathers]

    def count_runs(self, outcomes: list[Outcome]) -> collections.Counter[tuple[int, ...]]:
        """Returns how often a handler has started, by gather id, shard index and host."""
        ids = {outcome.id for outcome in outcomes}
        with open(f"{self.cluster.directory}/runs.log") as log_file:
            runs = [tuple(map(int, line.split())) for line in log_file]
        return collections.Counter(run for run in runs if run[0] in ids)


def count_complete(outcomes: list[Outcome]) -> int:
    return sum(outcome.status == "complete" for outcome in outcomes)
