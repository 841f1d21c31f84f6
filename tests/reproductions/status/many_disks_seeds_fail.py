#!/usr/bin/python3
"""K2, K839: three seeds of the simulator's many-disks campaign have violations that are not exempt.

With --control, the same seeds run with the standard faults.
"""

import argparse
import subprocess
import sys

SEEDS = (71000397, 71000555, 71001062)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    fault_mix = "standard" if parser.parse_args().control else "many-disks"
    failed_seeds = []
    for seed in SEEDS:
        command = ["build/bin/coflow", "sim", "--campaign", f"{seed}:1", "--fault-mix", fault_mix]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        print(result.stderr, end="", flush=True)
        if f"seed {seed}:" in result.stderr:
            failed_seeds.append(seed)
        elif result.returncode != 0:
            return 2
    print(f"seeds with a violation: {failed_seeds}")
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
