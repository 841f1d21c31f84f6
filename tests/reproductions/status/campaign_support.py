"""Replays seeds of the simulator's fault campaign."""

import argparse
import subprocess


def run_seeds(seeds: tuple[int, ...], mix: str, control_mix: str, description: str) -> int:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true")
    fault_mix = control_mix if parser.parse_args().control else mix
    failed_seeds = []
    for seed in seeds:
        command = ["build/bin/coflow", "sim", "--campaign", f"{seed}:1", "--fault-mix", fault_mix]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        print(result.stderr, end="", flush=True)
        if f"seed {seed}:" in result.stderr:
            failed_seeds.append(seed)
        elif result.returncode != 0:
            return 2
    print(f"seeds with a violation: {failed_seeds}")
    return int(bool(failed_seeds))
