#!/usr/bin/python3
"""S9: a coflow that completes on both sides of a rollback is delivered again after its release.

Host 0 opens eight coflows on 0.3.0 (--old-build-directory). Five hosts are backed up and upgraded, and the
coflows complete. All but host 1, which is down, return to 0.3.0 and their backups. The coflows that 0.3.0
resumes complete again, and are released. All hosts are upgraded again once 0.3.0 has no record of them.
The receiver's directory must be refused (K920), and an empty one must then serve new coflows without
delivering the released ones. With --control, host 1 is restored too.
"""

import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from upgrade_support import HOSTS, Upgrades, require_condition, run_upgrade_scenario
from operations.support import SetupError

RECEIVER, ABSENT_HOST, SENDER = 0, 1, 2
SETTINGS = 'retry_period = "2s"\ncopy_retention = "20s"'
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def send_flows(upgrades: Upgrades, specs: list[str], sender: int) -> dict[str, bytes]:
    """Returns the payload of each coflow that has completed."""
    payloads = {}

    def send_flow(spec: str) -> None:
        with contextlib.suppress(SetupError):
            payloads[spec] = upgrades.send_flow(spec, sender)

    with ThreadPoolExecutor(len(specs)) as executor:
        list(executor.map(send_flow, specs))
    require_condition(payloads, "no coflow has resumed")
    return payloads


def check_upgrade(
    cluster: Any, options: argparse.Namespace, first_build: Path | None = None
) -> str | None:
    upgrades = Upgrades(cluster, options)
    specs = []
    # 0.3.0 resumes only the coflows of which host 1 is no witness.
    for first_id in range(1, 9, 2):
        upgrades.start_old_release()
        specs += [upgrades.open_coflow(first_id + index, RECEIVER, "60s") for index in range(2)]
    deadline = time.monotonic() + 60
    upgrades.create_backups(HOSTS)
    upgrades.start_hosts(first_build or upgrades.new_build_directory, HOSTS)
    specs = list(send_flows(upgrades, specs, ABSENT_HOST))
    upgrades.restore_backups(HOSTS if options.control else PRESENT_HOSTS)
    upgrades.start_old_release(PRESENT_HOSTS)
    payloads = send_flows(upgrades, specs, SENDER)
    for spec in payloads:
        released = cluster.run_command(RECEIVER, "release", spec)
        require_condition(released.returncode == 0, f"release: {released.stderr}")
    # A tombstone outlasts the deadline by retry_period plus copy_retention.
    time.sleep(max(0, deadline - time.monotonic()) + 40)
    upgrades.start_new_release()

    def read_flows() -> list[str | None]:
        errors = [upgrades.check_flow(RECEIVER, *entry) for entry in payloads.items()]
        print("Reads:", errors)
        return errors

    errors = read_flows()
    if None not in errors and not options.control:
        if not all(error.startswith("UnavailableError") for error in errors):
            return f"the directory is not refused: {errors[0]}"
        for host in PRESENT_HOSTS:
            cluster.stop_host(host)
            cluster.erase_data_directory(host)
            cluster.start_host(host)
        cluster.recover_hosts()
        errors = read_flows()
    if None in errors:
        return f"{errors.count(None)} released flows are delivered again"
    return cluster.check_new_coflow(100, SENDER, RECEIVER)


if __name__ == "__main__":
    run_upgrade_scenario(check_upgrade, __doc__, settings=SETTINGS)
