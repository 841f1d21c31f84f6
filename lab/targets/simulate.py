#!/usr/bin/env python3
"""Runs the simulator on every case that has a target, and prints each figure beside its target.

With several seeds a figure is their median, followed by the worst. Shares are in percent. The exit
status is 1 if a target is missed.
"""

import argparse
import json
import operator
import random
import re
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

Result = dict[str, Any]
Flow = tuple[int, int, int]  # Sender, receiver and bytes.
RELATIONS = {">=": operator.ge, "<=": operator.le, "<": operator.lt}

# An overload run offers half of the capacity, except between the first two of these times.
OVERLOAD_START_S, OVERLOAD_END_S, RUN_END_S = 1.0, 4.0, 6.0
TIMEOUT_RANGE_S = (0.05, 0.3)
OVERLOAD_HOST_COUNT = 64
DISK_BYTES_PER_S = 20e6
PATH_MBPS = 200
HANDLER_MS = 4


@dataclass(frozen=True)
class Figure:
    name: str
    value: float
    relation: str = ""  # A key of RELATIONS; empty for a figure without a target.
    target: float = 0
    worst: float | None = None  # Of several seeds, whose median is `value`.

    def is_missed(self) -> bool:
        return bool(self.relation) and not RELATIONS[self.relation](self.value, self.target)


@dataclass
class Simulator:
    """Runs the simulations of one case, and counts their violations."""

    args: argparse.Namespace
    seed: int
    violation_count: int = field(default=0, init=False)

    def run(self, flags: str, trace: Path | None = None) -> Result:
        command = [self.args.coflow, "sim", "--json", "--threads=1", f"--seed={self.seed}"]
        command += flags.split() + (["--trace", trace] if trace else [])
        command += [f"--set={setting}" for setting in self.args.set]
        if self.args.verbose:
            print(*command, flush=True)
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if '"violations"' not in process.stdout:
            raise RuntimeError(f"exit status {process.returncode}: {process.stderr.strip()}")
        result: Result = json.loads(process.stdout)
        self.violation_count += result["violations"]
        return result


Case = Callable[[Simulator], Iterator[Figure]]


def get_on_time(result: Result) -> float:
    return float(100 * result["on_time_share"])


def draw_fan_in(rng: random.Random) -> list[Flow]:
    """Host 0 receives 20 flows of 4 KB."""
    return [(sender, 0, 4000) for sender in rng.sample(range(1, OVERLOAD_HOST_COUNT), 20)]


def draw_hot_sender(rng: random.Random) -> list[Flow]:
    """Any host receives 40 KB from host 0, and 1 KB from each of four others."""
    receiver, *senders = rng.sample(range(1, OVERLOAD_HOST_COUNT), 5)
    return [(0, receiver, 40_000)] + [(sender, receiver, 1000) for sender in senders]


def draw_uniform(rng: random.Random) -> list[Flow]:
    """Any host receives 20 flows of 1 KB."""
    receiver, *senders = rng.sample(range(OVERLOAD_HOST_COUNT), 21)
    return [(sender, receiver, 1000) for sender in senders]


@dataclass(frozen=True)
class Bottleneck:
    """A resource that the nodes are not told about. Their link_mbps is 10,000."""

    name: str
    draw_flows: Callable[[random.Random], list[Flow]]
    flags: str
    # In coflows a second. None for a CPU: the inverse of a coflow's CPU time at a light load.
    capacity: float | None = None
    apis: tuple[str, ...] = ("gather", "stored")


SLOW_HOST_0 = "--set datagram_cpu_us=50 --set byte_cpu_ns=10 --set last_slow_host=0"
FAN_IN_WIRE_BITS = 8 * 20 * (4000 + 3 * 116)  # A flow takes 3 packets with 116 bytes of overhead.
BOTTLENECKS = [
    Bottleneck("path", draw_fan_in, f"--path-mbps {PATH_MBPS}", PATH_MBPS * 1e6 / FAN_IN_WIRE_BITS),
    Bottleneck(
        "disk",
        draw_fan_in,
        f"--set disk_bytes_per_second={DISK_BYTES_PER_S}",
        DISK_BYTES_PER_S / (20 * 4000),
        apis=("stored",),
    ),
    Bottleneck("receiver-cpu", draw_fan_in, SLOW_HOST_0),
    Bottleneck("sender-cpu", draw_hot_sender, SLOW_HOST_0),
    Bottleneck("every-cpu", draw_uniform, "--set datagram_cpu_us=300"),
    Bottleneck(
        "handler",
        draw_hot_sender,
        f"--serial-handlers --handler-ms {HANDLER_MS}",
        1000 / HANDLER_MS,
        apis=("gather",),
    ),
]


def write_overload_trace(
    path: Path, bottleneck: Bottleneck, seed: int, normal_rate: float, overload_rate: float
) -> None:
    rng = random.Random(seed)
    start_s = 0.0
    with path.open("w") as file:
        print("coflow,start_us,deadline_us,sender,receiver,bytes,ready_us", file=file)
        coflow = 0
        while start_s < RUN_END_S:
            prefix = f"{coflow},{start_s * 1e6:.0f},{rng.uniform(*TIMEOUT_RANGE_S) * 1e6:.0f}"
            for flow in bottleneck.draw_flows(rng):
                print(prefix, *flow, int(rng.expovariate(1 / 500)), sep=",", file=file)
            is_overloaded = OVERLOAD_START_S <= start_s < OVERLOAD_END_S
            start_s += rng.expovariate(overload_rate if is_overloaded else normal_rate)
            coflow += 1


def sum_timeline(result: Result, key: str, start_s: float, end_s: float) -> float:
    """Returns the rate a second of `key` among the coflows that start in the interval."""
    timeline = result["port_load"]
    rows = [row for row in timeline if start_s <= row["time_s"] < end_s]
    return float(sum(row[key] for row in rows) / (len(rows) * timeline[1]["time_s"]))


def run_overload(
    bottleneck: Bottleneck, api: str, factor: int, simulator: Simulator
) -> Iterator[Figure]:
    flags = f"--hosts {OVERLOAD_HOST_COUNT} --link-mbps 10000 --api {api} {bottleneck.flags}"
    trace = simulator.args.directory / f"{bottleneck.name}-{api}-{factor}.{simulator.seed}.csv"
    capacity = bottleneck.capacity
    if capacity is None:
        light_rate = 300 if bottleneck.draw_flows is draw_uniform else 30
        write_overload_trace(trace, bottleneck, simulator.seed, light_rate, light_rate)
        light = simulator.run(flags, trace)
        capacity = light["offered"] / light["busiest_cpu_s"]
    write_overload_trace(trace, bottleneck, simulator.seed, capacity / 2, capacity * factor)
    result = simulator.run(flags, trace)
    # Coflows near either end of the overload can use idle time outside it, so they do not count.
    margin_s = TIMEOUT_RANGE_S[1]
    goodput = sum_timeline(
        result, "on_time", OVERLOAD_START_S + margin_s, OVERLOAD_END_S - margin_s
    )
    on_time, offered = (
        sum_timeline(result, key, OVERLOAD_END_S + 1, RUN_END_S) for key in ("on_time", "offered")
    )
    yield Figure("goodput", 100 * goodput / capacity, ">=", 70 if factor == 10 else 85)
    yield Figure(
        "admitted missed", 100 * result["admitted_missed"] / max(result["admitted"], 1), "<", 1
    )
    yield Figure("unknown", result["outcome_unknown"], "<=", 0)
    yield Figure("on time 1 s later", 100 * on_time / offered, ">=", 99)


def run_trace(name: str, flags: str, target: float, simulator: Simulator) -> Iterator[Figure]:
    trace = simulator.args.traces / f"{name}.{simulator.seed}.csv"
    result = simulator.run(flags, trace if trace.exists() else trace.with_name(f"{name}.csv"))
    yield Figure("on time", get_on_time(result), ">=", target)


def run_hot_senders(simulator: Simulator) -> Iterator[Figure]:
    flags = "--workload hot-senders --hosts 256 --duration-s 10"
    yield Figure("on time", get_on_time(simulator.run(flags)), ">=", 88.3)
    silent = simulator.run(f"{flags} --policy no-sender-proposals")
    yield Figure("without senders' proposals", get_on_time(silent))


def run_baselines(workload: str, simulator: Simulator) -> Iterator[Figure]:
    flags = f"--workload {workload} --hosts 256 --duration-s 10"
    baselines = [
        Figure(policy, get_on_time(simulator.run(f"{flags} --policy {policy}")))
        for policy in ("d2cas", "edf-drop")
    ]
    best = max(baseline.value for baseline in baselines)
    yield Figure("on time", get_on_time(simulator.run(flags)), ">=", best - 0.3)
    yield from baselines


def run_incast(flags: str, simulator: Simulator) -> Iterator[Figure]:
    result = simulator.run(f"--hosts 512 {flags}")
    yield Figure("on time", get_on_time(result), ">=", 99.9)
    yield Figure("dropped", 100 * result["drop_share"], "<", 0.1)


UNCONTENDED = "--workload uniform --hosts 448 --link-mbps 10000 --duration-s 2"


def run_loss(simulator: Simulator) -> Iterator[Figure]:
    base = simulator.run(UNCONTENDED)
    result = simulator.run(f"{UNCONTENDED} --loss 0.001 --handler-ms 10")
    yield Figure("on time", get_on_time(result), ">=", 99)
    ratio = result["datagrams_per_flow"] / base["datagrams_per_flow"]
    yield Figure("more datagrams", 100 * (ratio - 1), "<=", 10)


def run_small_replies(simulator: Simulator) -> Iterator[Figure]:
    result = simulator.run("--workload incast --hosts 512 --link-mbps 10000 --load 0.02")
    yield Figure("datagrams a flow", result["datagrams_per_flow"], "<=", 2.1)


def run_replicas(simulator: Simulator) -> Iterator[Figure]:
    result = simulator.run(f"{UNCONTENDED} --replicas 3 --stall-share 0.01 --kill 100@1")
    yield Figure("on time", 100 * result["live_lead_on_time_share"], ">=", 99.5)
    yield Figure("more requests", 100 * (result["handler_calls_per_flow"] - 1), "<", 5)


def run_wrong_rate(simulator: Simulator) -> Iterator[Figure]:
    trace = simulator.args.directory / f"wrong-rate.{simulator.seed}.csv"
    with trace.open("w") as file:
        flags = "bench trace --workload fanin --hosts 128 --duration-s 10 --link-mbps 200"
        command = [simulator.args.coflow, *flags.split(), f"--seed={simulator.seed}"]
        subprocess.run(command, stdout=file, check=True)

    def measure_on_time(flags: str) -> float:
        return get_on_time(simulator.run(f"--hosts 128 {flags}", trace))

    right, half = (measure_on_time(f"--link-mbps {mbps}") for mbps in (200, 100))
    for factor in (2, 50):
        on_time = measure_on_time(f"--link-mbps {200 * factor} --path-mbps 200")
        yield Figure(f"{factor} times too high", on_time, ">=", right - 3)
    on_time = measure_on_time("--link-mbps 200 --path-mbps 100@5")
    yield Figure("halved midway", on_time, ">=", (right + half) / 2 - 3)


def run_racks(simulator: Simulator) -> Iterator[Figure]:
    flags = "--workload racks --hosts 240 --duration-s 3 --set rack_size=40"
    fair_misses = 100 - get_on_time(simulator.run(f"{flags} --policy fair"))
    yield Figure("missed", 100 - get_on_time(simulator.run(flags)), "<=", fair_misses / 2)


def run_users(simulator: Simulator) -> Iterator[Figure]:
    for row in simulator.run("--workload users --hosts 128 --duration-s 10")["by_user"]:
        yield Figure(f"user {row['user']} on time", get_on_time(row))


def run_large_bulk(simulator: Simulator) -> Iterator[Figure]:
    result = simulator.run("--workload large-bulk --hosts 128 --duration-s 10")
    yield Figure("shuffles on time", result["bulk_on_time"], ">=", result["bulk_offered"])
    yield Figure("on time", get_on_time(result))


def run_workers(flags: str, target: float | None, simulator: Simulator) -> Iterator[Figure]:
    result = simulator.run(flags)
    if target is None:
        yield Figure("on time", get_on_time(result))
        return
    yield Figure("on time", get_on_time(result), ">=", target)
    yield Figure(
        "admitted missed", 100 * result["admitted_missed"] / max(result["admitted"], 1), "<", 1
    )
    yield Figure("at risk", 100 * result["at_risk"] / result["offered"], "<", 2)


def run_varied_handlers(simulator: Simulator) -> Iterator[Figure]:
    flags = "--workload varied-handlers --hosts 1000 --link-mbps 10000 --duration-s 3"
    result = simulator.run(flags)
    yield Figure("on time", get_on_time(result), ">=", 99.9)
    yield Figure("dropped", 100 * result["drop_share"], "<", 0.3)


def run_polling_aggregator(simulator: Simulator) -> Iterator[Figure]:
    flags = "--workload aggregator --hosts 400 --link-mbps 10000 --duration-s 2"
    result = simulator.run(f"{flags} --set poll_interval_us=100")
    yield Figure("on time", get_on_time(result), ">=", 99)


def run_late_polls(simulator: Simulator) -> Iterator[Figure]:
    flags = "--workload aggregator --hosts 400 --link-mbps 10000 --duration-s 1"
    result = simulator.run(f"{flags} --set poll_interval_us=300")
    yield Figure("on time", get_on_time(result))
    yield Figure("dropped", 100 * result["drop_share"], "<=", 9)


NOISY_FLEET = (
    "--workload uniform --hosts 2000 --link-mbps 10000 --duration-s 3 --rtt 4ms --port-buffer 1MiB"
    " --set mtu=9000 --set jitter_us=1500 --set max_steal_share=0.4 --set datagram_cpu_us=20"
    " --set byte_cpu_ns=1"
)


def run_slow_hosts(replica_count: int, simulator: Simulator) -> Iterator[Figure]:
    flags = f"{NOISY_FLEET} --replicas {replica_count}"
    target = 75.0
    if replica_count > 1:
        healthy_share = get_on_time(simulator.run(flags))
        yield Figure("without slow hosts", healthy_share)
        target = healthy_share - 1
    result = simulator.run(f"{flags} --set slow_cpu_factor=14 --set last_slow_host=15")
    yield Figure("on time", get_on_time(result), ">=", target)


def run_outsized_replies(simulator: Simulator) -> Iterator[Figure]:
    """Only the lead's port is overloaded. In a fifth of the gathers, one reply has 120 KB more."""
    rng = random.Random(simulator.seed)
    trace = simulator.args.directory / f"outsized-replies.{simulator.seed}.csv"
    with trace.open("w") as file:
        print("coflow,start_us,deadline_us,sender,receiver,bytes,ready_us", file=file)
        start_s, coflow = 0.0, 0
        while start_s < 2:
            prefix = f"{coflow},{start_s * 1e6:.0f},{rng.uniform(80e3, 120e3):.0f}"
            sizes = [rng.choice((100, 5000))] * 96
            sizes[0] += 120_000 if rng.random() < 0.2 else 0
            for sender, size in zip(rng.sample(range(1, 128), len(sizes)), sizes):
                print(prefix, sender, 0, size, rng.randrange(1000), sep=",", file=file)
            start_s += rng.expovariate(700)
            coflow += 1
    result = simulator.run("--hosts 128 --link-mbps 1000", trace)
    yield Figure("on time", get_on_time(result), ">=", 81)


def format_compute_flags(load: float) -> str:
    flags = "--workload compute --hosts 448 --link-mbps 10000"
    return f"{flags} --load {load} --duration-s {4 if load >= 2 else 6}"


def list_worker_cases() -> dict[str, Case]:
    noisy = "--workload compute-noisy --hosts 448 --link-mbps 10000 --duration-s 6"
    skewed = "--workload compute-skewed --hosts 896 --link-mbps 10000 --duration-s 4"
    runs: dict[str, tuple[str, float | None]] = {}
    for load, target in ((0.7, 99.5), (0.85, 98.5), (1, 94), (1.3, 86), (2, 72)):
        runs[f"compute/{load}"] = format_compute_flags(load), target
    for load, target in ((1, 96), (1.3, 88), (2, 75)):
        runs[f"hints/{load}"] = f"{format_compute_flags(load)} --cost-hints", target
    runs |= {
        "noisy": (noisy, 92),
        "skewed": (skewed, 89),
        "noisy/3-replicas": (f"{noisy} --replicas 3", 95),
        "skewed/3-replicas": (f"{skewed} --replicas 3", 95),
        "no-proposals/1.3": (f"{format_compute_flags(1.3)} --policy no-sender-proposals", None),
    }
    return {f"workers/{name}": partial(run_workers, *run) for name, run in runs.items()}


# The name of a file in --traces, its flags and the target of its on-time share.
TRACES = [
    ("fanin", "--hosts 512 --link-mbps 100", 92.5),
    ("fanin-1.5", "--hosts 512 --link-mbps 100", 88.5),
    ("mixed", "--hosts 512 --link-mbps 100", 95),
    ("crossed", "--hosts 256 --link-mbps 100", 91),
    ("facebook", "--hosts 150 --link-mbps 1000", 88.5),
    ("dense", "--hosts 80 --link-mbps 1000", 73.5),
]
BASELINE_WORKLOADS = "fanin mixed stragglers hot-senders crossed bursts hot-spots heavy-tailed"


def list_cases(traces: Path | None) -> dict[str, Case]:
    cases: dict[str, Case] = {
        **list_worker_cases(),
        "varied-handlers": run_varied_handlers,
        "polling-aggregator": run_polling_aggregator,
        "late-polls": run_late_polls,
        "slow-hosts/1-replica": partial(run_slow_hosts, 1),
        "slow-hosts/3-replicas": partial(run_slow_hosts, 3),
        "outsized-replies": run_outsized_replies,
        "hot-senders": run_hot_senders,
        "incast": partial(run_incast, "--workload incast"),
        "synchronized/1g": partial(
            run_incast, "--workload synchronized --link-mbps 1000 --duration-s 20"
        ),
        "synchronized/10g": partial(run_incast, "--workload synchronized --link-mbps 10000"),
        "loss": run_loss,
        "small-replies": run_small_replies,
        "replicas": run_replicas,
        "wrong-rate": run_wrong_rate,
        "racks": run_racks,
        "users": run_users,
        "large-bulk": run_large_bulk,
    }
    for name, flags, target in TRACES if traces else []:
        cases[f"trace/{name}"] = partial(run_trace, name, flags, target)
    for workload in BASELINE_WORKLOADS.split():
        cases[f"baselines/{workload}"] = partial(run_baselines, workload)
    for bottleneck in BOTTLENECKS:
        for api in bottleneck.apis:
            for factor in (2, 5, 10):
                name = f"overload/{bottleneck.name}/{api}/{factor}x"
                cases[name] = partial(run_overload, bottleneck, api, factor)
    return cases


def run_case(args: argparse.Namespace, case: Case, seed: int) -> list[Figure]:
    simulator = Simulator(args, seed)
    return [*case(simulator), Figure("violations", simulator.violation_count, "<=", 0)]


def combine_seeds(figures: tuple[Figure, ...]) -> Figure:
    """Returns the median of one figure. A target of at most zero applies to every seed."""
    first = figures[0]
    values = [figure.value for figure in figures]
    target = statistics.median(figure.target for figure in figures)
    if first.relation == "<=" and target == 0:
        return Figure(first.name, sum(values), first.relation, target)
    worst = max(values) if first.relation in ("<", "<=") else min(values)
    median = statistics.median(values)
    return Figure(first.name, median, first.relation, target, worst if len(values) > 1 else None)


def report_case(name: str, runs: list[Future[list[Figure]]]) -> tuple[bool, str]:
    """Waits for the seeds. Returns whether the case met its targets, and its line of the report."""
    try:
        figures = [combine_seeds(seeds) for seeds in zip(*(run.result() for run in runs))]
    except RuntimeError as error:
        return False, f"FAIL {name:<34} {error}"
    texts = [
        f"{figure.name} {round(figure.value, 2):g}{'!' * figure.is_missed()}"
        + (f", worst {round(figure.worst, 2):g}" if figure.worst is not None else "")
        + (f" ({figure.relation} {round(figure.target, 2):g})" if figure.relation else "")
        for figure in figures
    ]
    is_met = not any(figure.is_missed() for figure in figures)
    return is_met, f"{'ok  ' if is_met else 'MISS'} {name:<34} {'; '.join(texts)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "pattern",
        nargs="?",
        type=re.compile,
        default="",
        help="run only the cases whose name matches",
    )
    default_program = Path(__file__).resolve().parents[2] / "build/bin/coflow"
    parser.add_argument("--coflow", type=Path, default=default_program, help="the program")
    parser.add_argument(
        "--seeds",
        "--seed",
        type=lambda text: [int(seed) for seed in text.split(",")],
        default=[1],
        help="separated by commas",
    )
    parser.add_argument("--jobs", type=int, default=4, help="simulations that run at once")
    names = ", ".join(f"{name}.csv" for name, _, _ in TRACES)
    parser.add_argument(
        "--traces", type=Path, help=f"a directory with {names}, or a NAME.SEED.csv for each seed"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="NAME=VALUE", help="as for coflow sim"
    )
    parser.add_argument("--directory", type=Path, help="keep the generated traces here")
    parser.add_argument("--verbose", action="store_true", help="print each command")
    args = parser.parse_args()
    cases = {
        name: case for name, case in list_cases(args.traces).items() if args.pattern.search(name)
    }
    if not cases:
        parser.error(f"pattern matches none of: {' '.join(list_cases(args.traces))}")
    met_count = 0
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(args.jobs) as executor:
        args.directory = args.directory or Path(directory)
        args.directory.mkdir(parents=True, exist_ok=True)
        runs = {
            name: [executor.submit(run_case, args, case, seed) for seed in args.seeds]
            for name, case in cases.items()
        }
        for is_met, line in map(report_case, runs, runs.values()):
            print(line, flush=True)
            met_count += is_met
    print(f"{met_count} of {len(cases)} cases met their targets")
    raise SystemExit(met_count < len(cases))


if __name__ == "__main__":
    main()
