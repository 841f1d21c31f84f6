"""The stored coflows of a run. Every job derives the same plan from the seed and a coflow's id."""

import dataclasses
import random


@dataclasses.dataclass(frozen=True)
class Attempt:
    """One `send` of a flow. Attempts with equal `content_seed` and `size` have equal bytes."""

    flow_id: int
    sender: int
    content_seed: str
    size: int
    delay: float
    is_file: bool


@dataclasses.dataclass(frozen=True)
class Move:
    """A `move_receiver` at the lead. Senders make the `attempts` once it has succeeded."""

    from_host: int
    to_host: int
    delay: float
    attempts: list[Attempt]


@dataclasses.dataclass(frozen=True)
class Plan:
    """A stored coflow. `receivers` is indexed by flow id, and times are in seconds."""

    receivers: list[int]
    attempts: list[Attempt]
    watchers: list[int]
    timeout: float
    finish_late: bool
    cancel_delay: float | None
    move: Move | None = None
    recomputable: bool = False


def draw_size(rng: random.Random) -> int:
    """Returns a payload size in bytes, from empty to above the 1 MiB shared-memory threshold."""
    return rng.randint(0, rng.choices([0, 1500, 40_000, 300_000, 2_500_000], [4, 55, 35, 5, 1])[0])


def create_plan(
    seed: int, coflow_id: int, lead: int, storage_hosts: list[int], active_hosts: list[int]
) -> Plan:
    """Returns the plan of a coflow. Hosts that are only in `active_hosts` only send."""
    rng = random.Random(f"{seed}/{coflow_id}")
    hosts = rng.sample(storage_hosts, rng.randint(2, min(len(storage_hosts), 8)))
    fan_in = [(host, lead) for host in hosts]
    one_to_many = [(lead, host) for host in hosts]
    all_to_all = [(sender, receiver) for sender in hosts[:3] for receiver in hosts[:3]]
    remote_pair = [(hosts[0], hosts[1])] * 3
    within_host = [(hosts[0], hosts[0])] * 2
    pairs = rng.choice([fan_in, one_to_many, all_to_all, remote_pair, within_host])
    timeout = rng.choice([0.1, 0.3, 0.9, 2.0, 6.0])

    attempts = []
    for flow_id, (sender, _) in enumerate(pairs):
        if rng.random() < 0.005:
            continue  # This flow is never sent, so the coflow must not succeed.
        if (other_sender := rng.choice(active_hosts)) not in storage_hosts:
            sender = other_sender
        delay = timeout * rng.uniform(0, 1.3 if rng.random() < 0.1 else 0.1)
        content_seed = f"{coflow_id}/{flow_id}"
        first = Attempt(flow_id, sender, content_seed, draw_size(rng), delay, rng.random() < 0.2)
        attempts.append(first)
        if rng.random() < 0.25:  # An identical or conflicting attempt, concurrent or much later.
            second = dataclasses.replace(
                first,
                sender=rng.choice([sender, rng.choice(storage_hosts)]),
                content_seed=content_seed + rng.choice(["", "/a", "/b"]),
                delay=rng.choice([delay, delay, rng.uniform(0, 12)]),
            )
            attempts.append(second)

    finish_late = rng.random() < 0.1
    cancel_delay = rng.uniform(0, timeout / 4) if rng.random() < 0.04 else None
    if finish_late and cancel_delay is None:
        cancel_delay = timeout + 8  # Without it, an unsent flow keeps the coflow open for an hour.
    watchers = [host for host in rng.sample(storage_hosts, 2) if host != lead]
    plan = Plan([pair[1] for pair in pairs], attempts, watchers, timeout, finish_late, cancel_delay)
    plan = dataclasses.replace(plan, recomputable=rng.random() < 0.1)
    is_bulk = timeout > 1
    return add_move(rng, plan, storage_hosts) if is_bulk and rng.random() < 0.3 else plan


def add_move(rng: random.Random, plan: Plan, storage_hosts: list[int]) -> Plan:
    """Adds a move that either races with the completion, or that the completion needs."""
    from_host = rng.choice(plan.receivers)
    to_host = rng.choice([host for host in storage_hosts if host != from_host])
    moved = {a.flow_id: a for a in plan.attempts if plan.receivers[a.flow_id] == from_host}
    repeated = [
        dataclasses.replace(a, delay=0, content_seed=a.content_seed + rng.choice(["", "/moved"]))
        for a in moved.values()
    ]
    withheld_id = rng.choice([None, plan.receivers.index(from_host)])
    attempts = [attempt for attempt in plan.attempts if attempt.flow_id != withheld_id]
    move = Move(from_host, to_host, plan.timeout * rng.uniform(0, 0.15), repeated)
    return dataclasses.replace(plan, attempts=attempts, move=move)
