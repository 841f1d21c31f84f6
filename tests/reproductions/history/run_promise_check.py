#!/usr/bin/python3
"""Runs run_load.py with each mix of faults on 2, 3 and 32 hosts, and prints one line for each run.

Exits with 1 if any run breaks a promise, and with 2 if one could not run. Further arguments go to
run_load.py. Each run leaves its history, logs and report.txt under --output-directory.
"""

import argparse
import concurrent.futures
import itertools
import subprocess
import sys
from pathlib import Path

ORDINARY_FAULTS = (
    "kill terminate pause crash-loop reboot kill-job isolate drop-inbound split drop-links loss"
)
DISK_FAULTS = "empty-disk old-disk old-disk unmount wrong-init"
MIXES = {
    "restarts": f"{ORDINARY_FAULTS} move-directory",
    "power": "kill split power-loss power-loss cluster-power-loss",
    "disks": f"{ORDINARY_FAULTS} {DISK_FAULTS} {DISK_FAULTS}",
    "disasters": "kill split old-disk many-disks many-disks cluster-restore early-recover",
    "early-recover": "kill pause split early-recover early-recover",
    "mistakes": "kill pause split full-disk full-disk wrong-file wrong-file drain-undrain",
    "membership": "kill pause split empty-disk add-host drain-host lose-host",
    "combined": "kill split old-disk many-disks early-recover full-disk wrong-file drain-host",
    "upgrade": "kill pause split upgrade upgrade upgrade upgrade upgrade",
    "omission": "kill pause split omit-host omit-host",
}


def run_load(directory: Path, mix: str, host_count: int, seed: int, arguments: list[str]) -> int:
    directory = directory / f"{mix}-{host_count}-{seed}"
    directory.mkdir(parents=True)
    command = [sys.executable, "-B", str(Path(__file__).with_name("run_load.py")), "--uids", "0"]
    command += ["--seed", str(seed), "--host-count", str(host_count), "--duration", "120"]
    command += ["--output-directory", str(directory), "--faults", *MIXES[mix].split(), *arguments]
    report = directory / "report.txt"
    with report.open("w") as output:
        exit_status = subprocess.run(command, stdout=output, stderr=output).returncode
    lines = report.read_text().splitlines()
    verdicts = [line for line in lines if line.startswith(("violation:", "VERDICT:"))]
    print(f"{directory.name}: {'; '.join(verdicts)}", flush=True)
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, required=True, help="each run takes the next")
    parser.add_argument("--mixes", nargs="+", choices=MIXES, default=list(MIXES))
    parser.add_argument("--host-counts", type=int, nargs="+", default=[2, 3, 32])
    parser.add_argument("--jobs", type=int, default=4, help="concurrent runs")
    options, arguments = parser.parse_known_args()
    runs = itertools.product(options.mixes, options.host_counts)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        futures = [
            executor.submit(run_load, options.output_directory, *run, seed, arguments)
            for seed, run in enumerate(runs, options.first_seed)
        ]
    exit_statuses = {future.result() for future in futures}
    return 1 if 1 in exit_statuses else max(exit_statuses)


if __name__ == "__main__":
    sys.exit(main())
