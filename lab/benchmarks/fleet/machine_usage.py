"""Measures what a machine spends its time on."""

import os
import time
from collections import Counter
from pathlib import Path

MIN_REPORTED_CPUS = 0.002


def read_processes() -> Counter[str]:
    """Returns, for each program, its threads' seconds on a CPU and in a run queue, and runs."""
    totals: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            name = (process / "comm").read_text().strip().partition("/")[0]
            for path in process.glob("task/*/schedstat"):
                running_ns, runnable_ns, run_count = map(int, path.read_text().split())
                totals[f"running:{name}"] += running_ns / 1e9
                totals[f"runnable:{name}"] += runnable_ns / 1e9
                totals[f"runs:{name}"] += run_count
        except (FileNotFoundError, ProcessLookupError):
            continue
    return totals


def read_counters() -> Counter[str]:
    processes = read_processes()
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    seconds = [count / os.sysconf("SC_CLK_TCK") for count in ticks]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen = seconds
    totals = Counter(
        time=time.time(),
        busy=user + nice + system + interrupt + soft_interrupt,
        user=user + nice,
        idle=idle,
        io_wait=io_wait,
        stolen=stolen,
    )
    totals.update(processes)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        totals[f"sent_bytes:{name}"], totals[f"sent_packets:{name}"] = map(int, fields[8:10])
    for line in Path("/proc/diskstats").read_text().splitlines():
        _, _, name, *fields = line.split()
        totals[f"disk_writes:{name}"] = int(fields[4])
        totals[f"disk_busy:{name}"] = int(fields[9]) / 1e3
    return totals


def compute_rates(initial: Counter[str], final: Counter[str]) -> dict[str, float]:
    """Returns the growth of each counter a second. For times, that is a number of CPUs."""
    duration_s = final["time"] - initial["time"]
    rates = {name: round((value - initial[name]) / duration_s, 3) for name, value in final.items()}
    return {
        name: rate for name, rate in rates.items() if ":" not in name or rate >= MIN_REPORTED_CPUS
    }
