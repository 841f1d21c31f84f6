#!/usr/bin/python3
"""Simulates a workload at several loads under each scheduler, and plots the on-time shares."""

import argparse
import statistics
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt
from simulate import Result, Simulator, get_on_time


@dataclass(frozen=True)
class Chart:
    title: str
    x_label: str
    loads: tuple[float, ...]
    format_flags: Callable[[float], str]
    get_x: Callable[[float, Result], float]  # From the load and its result.
    # The flags of each line. Of several, the one with the best result at each load counts.
    lines: dict[str, list[str]]


def list_api_flags(policy: str) -> list[str]:
    """A baseline gets the API that suits it better: only stored flows announce their sizes."""
    return [f"--policy {policy} --api {api}" for api in ("gather", "stored")]


CHARTS = {
    "links": Chart(
        "Query fan-ins on 128 simulated hosts",
        "Load (at 1, the busiest port is offered 1.3 times its rate)",
        (0.25, 0.5, 1, 1.5, 2, 3),
        lambda load: f"--workload fanin --hosts 128 --duration-s 6 --load {load}",
        lambda load, _: load,
        {
            "coflow": [""],
            "Earliest deadline, early drop": list_api_flags("edf-drop"),
            "Varys (central)": list_api_flags("varys"),
            "D2-CAS": list_api_flags("d2cas"),
            "Shortest flow first (as Homa)": list_api_flags("srpt"),
            "Fair sharing (as TCP)": list_api_flags("fair"),
        },
    ),
    "workers": Chart(
        "Queries whose shards compute, on 128 simulated hosts",
        "Offered utilization of the workers, %",
        (0.5, 0.7, 0.85, 1, 1.3, 2),
        lambda load: "--workload compute --hosts 128 --link-mbps 10000 --duration-s 3"
        f" --load {load}",
        lambda _, result: float(100 * result["workers"]["offered_utilization"]),
        {
            "coflow": [""],
            "coflow with expected_handler_time": ["--cost-hints"],
            "FIFO that skips expired calls (as gRPC)": ["--worker-policy fifo --set shedding=0"],
            "Earliest deadline first": ["--worker-policy edf --set shedding=0"],
        },
    ),
}


def measure_point(
    simulator: Simulator, chart: Chart, label: str, load: float
) -> tuple[float, float]:
    results = [simulator.run(f"{chart.format_flags(load)} {flags}") for flags in chart.lines[label]]
    return chart.get_x(load, results[0]), max(map(get_on_time, results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("coflow", type=Path, help="the program")
    parser.add_argument("output", type=Path, help="the image to write")
    parser.add_argument("--bottleneck", choices=CHARTS, default="workers")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="their median is plotted")
    parser.add_argument("--jobs", type=int, default=4, help="simulations that run at once")
    parser.set_defaults(set=[], verbose=False)
    args = parser.parse_args()
    chart = CHARTS[args.bottleneck]
    simulators = [Simulator(args, seed) for seed in args.seeds]
    with ThreadPoolExecutor(args.jobs) as executor:
        runs = {
            (label, load): [
                executor.submit(measure_point, simulator, chart, label, load)
                for simulator in simulators
            ]
            for label in chart.lines
            for load in chart.loads
        }
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")
    for label in chart.lines:
        points = [[run.result() for run in runs[label, load]] for load in chart.loads]
        x_values = [statistics.median(x for x, _ in seeds) for seeds in points]
        shares = [statistics.median(share for _, share in seeds) for seeds in points]
        print(f"{label}:", *(f"{share:.1f} at {x:.3g};" for x, share in zip(x_values, shares)))
        width = 2.5 if label == "coflow" else 1.2
        axes.plot(x_values, shares, marker="o", markersize=3, linewidth=width, label=label)
    axes.set(title=chart.title, xlabel=chart.x_label, ylabel="Coflows on time, %")
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    figure.savefig(args.output, metadata={"Date": None})
    if violation_count := sum(simulator.violation_count for simulator in simulators):
        raise SystemExit(f"the runs had {violation_count} violations")


if __name__ == "__main__":
    main()
