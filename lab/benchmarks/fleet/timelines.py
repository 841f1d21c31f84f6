"""Reduces the probes' timelines to the phases of each query; see ../probes/timeline.h."""

import json
import math
from collections import defaultdict
from pathlib import Path

PHASE_SHARES = (0.5, 0.9, 1.0)
TAIL_REPLY_COUNT = 3


def estimate_clock_offsets(timelines: list[dict]) -> tuple[dict[int, float], list[float]]:
    """Returns how far each machine's clock is ahead, and the least round trips, in milliseconds.

    The fastest request to a machine and the fastest reply from it are assumed to take equally long.
    """
    request_ms: dict[int, float] = defaultdict(lambda: math.inf)
    reply_ms: dict[int, float] = defaultdict(lambda: math.inf)
    for timeline in timelines:
        for machine, _, handler_ms, arrival_ms in timeline["replies"]:
            request_ms[machine] = min(request_ms[machine], handler_ms - timeline["start_ms"])
            reply_ms[machine] = min(reply_ms[machine], arrival_ms - handler_ms)
    offsets_ms = {machine: (request_ms[machine] - reply_ms[machine]) / 2 for machine in request_ms}
    return offsets_ms, sorted(request_ms[machine] + reply_ms[machine] for machine in request_ms)


def compute_phase_ends(times_ms: list[float], shard_count: int) -> list[float | None]:
    """Returns when half, 90% and all of the shards had finished; None if they never did."""
    counts = [math.ceil(share * shard_count) for share in PHASE_SHARES]
    ordered = sorted(times_ms)
    return [round(ordered[count - 1], 1) if count <= len(ordered) else None for count in counts]


def reduce_timeline(timeline: dict, offsets_ms: dict[int, float]) -> dict:
    replies = [
        [machine, size, round(handler_ms - offsets_ms[machine], 1), round(arrival_ms, 1)]
        for machine, size, handler_ms, arrival_ms in timeline["replies"]
    ]
    shard_count = timeline["shard_count"]
    return {
        **{name: value for name, value in timeline.items() if name != "replies"},
        "handled_ms": compute_phase_ends([reply[2] for reply in replies], shard_count),
        "arrived_ms": compute_phase_ends([reply[3] for reply in replies], shard_count),
        "reply_count": len(replies),
        "last_replies": replies[-TAIL_REPLY_COUNT:],
    }


def extract_phases(results_path: Path) -> dict:
    """Removes the timelines from a probe's output, and returns their phases."""
    lines = [json.loads(line) for line in results_path.read_text().splitlines()]
    timelines = [line for line in lines if "replies" in line]
    results = [line for line in lines if "replies" not in line]
    results_path.write_text("".join(json.dumps(result) + "\n" for result in results))
    offsets_ms, round_trips_ms = estimate_clock_offsets(timelines)
    return {
        "round_trip_ms": round_trips_ms[len(round_trips_ms) // 2] if round_trips_ms else None,
        "queries": [reduce_timeline(timeline, offsets_ms) for timeline in timelines],
    }
