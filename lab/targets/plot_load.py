#!/usr/bin/python3
"""Simulates the fanin workload at several loads under each scheduler, and plots the results."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import matplotlib.pyplot as plt
from simulate import Simulator, get_on_time

LOADS = (0.25, 0.5, 1, 1.5, 2, 3)
POLICY_LABELS = {
    "coflow": "coflow",
    "edf-drop": "Earliest deadline, early drop",
    "varys": "Varys (central)",
    "d2cas": "D2-CAS",
    "srpt": "Shortest flow first (as Homa)",
    "fair": "Fair sharing (as TCP)",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("coflow", type=Path, help="the program")
    parser.add_argument("output", type=Path, help="the image to write")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="simulations that run at once")
    parser.set_defaults(set=[], verbose=False)
    args = parser.parse_args()
    simulator = Simulator(args)
    flags = "--workload fanin --hosts 512 --duration-s 5"
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")

    def measure_on_time(policy: str, load: float) -> float:
        """A baseline gets the API that suits it better: only stored flows announce their sizes."""
        apis = ["gather"] if policy == "coflow" else ["gather", "stored"]
        command = f"{flags} --load {load} --policy {policy}"
        return max(get_on_time(simulator.run(f"{command} --api {api}")) for api in apis)

    with ThreadPoolExecutor(args.jobs) as executor:
        runs = {
            policy: [executor.submit(measure_on_time, policy, load) for load in LOADS]
            for policy in POLICY_LABELS
        }
    for policy, label in POLICY_LABELS.items():
        shares = [run.result() for run in runs[policy]]
        print(policy, *(f"{share:.1f}" for share in shares))
        axes.plot(
            LOADS,
            shares,
            marker="o",
            markersize=3,
            linewidth=2.5 if policy == "coflow" else 1.2,
            label=label,
        )
    axes.set(
        title="Query fan-ins on 512 simulated hosts",
        xlabel="Load (at 1, the busiest port is offered 1.3 times its rate)",
        ylabel="Coflows on time, %",
    )
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    figure.savefig(args.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
