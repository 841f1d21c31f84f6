#!/usr/bin/env python3
"""Compares the coflows that touch no failed host with the same coflows in a run without faults.

Takes the --history files of two runs of one workload. The result's uninvolved_on_time_share cannot
be compared with on_time_share, because small and short coflows are more often uninvolved.
"""

import argparse
import csv
import json
from collections import defaultdict
from pathlib import Path


class History:
    def __init__(self, path: Path) -> None:
        self.windows: dict[int, tuple[int, int]] = {}  # From Open to the deadline, in ns.
        self.hosts: dict[int, set[int]] = defaultdict(set)
        self.on_time: set[int] = set()
        self.faults: dict[int, list[list[float]]] = defaultdict(list)  # Start and end, by host.
        leads: dict[int, int] = {}
        with path.open() as file:
            self.fingerprint = json.loads(file.readline().split(" ", 3)[3])["trace_fingerprint"]
            for row in csv.DictReader(file):
                event, time_ns = row["event"], int(row["time_ns"])
                if event not in ("open", "send", "read", "update", "fault", "heal"):
                    continue
                host, coflow = int(row["host"]), int(row["coflow"])
                if event == "fault":
                    self.faults[host].append([time_ns, float("inf")])
                elif event == "heal":
                    self.faults[host][-1][1] = time_ns
                elif event != "update":
                    self.hosts[coflow].add(host)
                    if event == "open":
                        leads[coflow] = host
                        self.windows.setdefault(coflow, (time_ns, int(row["value"])))
                elif row["status"] == "complete" and leads.get(coflow) == host:
                    if time_ns <= self.windows[coflow][1]:
                        self.on_time.add(coflow)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("without_faults", type=Path)
    parser.add_argument("with_faults", type=Path)
    options = parser.parse_args()
    baseline, faulty = History(options.without_faults), History(options.with_faults)
    if baseline.fingerprint != faulty.fingerprint:
        parser.error("the two histories are of different traces")
    uninvolved = {
        coflow
        for coflow, (start, deadline) in baseline.windows.items()
        if not any(
            fault_start <= deadline and start <= fault_end
            for host in baseline.hosts[coflow]
            for fault_start, fault_end in faulty.faults[host]
        )
    }
    result = {
        "uninvolved": len(uninvolved),
        "on_time_without_faults": len(uninvolved & baseline.on_time),
        "on_time_with_faults": len(uninvolved & faulty.on_time),
        "late_only_with_faults": sorted(uninvolved & baseline.on_time - faulty.on_time),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
