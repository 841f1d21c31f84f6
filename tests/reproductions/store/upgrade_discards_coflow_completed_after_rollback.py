#!/usr/bin/python3
"""B4, O12: coflows that were open at the first upgrade and completed after the rollback are discarded.

Host 0 opens eight coflows on 0.3.0 (--old-build-directory). Five hosts are backed up and upgraded. All but
host 1, which is down, return to 0.3.0 and their backups, and the coflows that 0.3.0 resumes complete. All
hosts are upgraded again after the deadline, with --confirm-rollback. With --control, host 1 is restored too.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from upgrade_support import HOSTS, Upgrades, require_condition, run_upgrade_scenario
from operations.support import SetupError

RECEIVER, ABSENT_HOST, SENDER = 0, 1, 2
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def check_upgrade(cluster, options) -> str | None:
    upgrades = Upgrades(cluster, options)
    specs = []
    # 0.3.0 resumes only the coflows of which host 1 is no witness.
    for first_id in range(1, 9, 2):
        upgrades.start_old_release()
        specs += [upgrades.open_coflow(first_id + index, RECEIVER, "70s") for index in range(2)]
    deadline = time.monotonic() + 70
    upgrades.create_backups(HOSTS)
    upgrades.start_new_release()
    upgrades.restore_backups(HOSTS if options.control else PRESENT_HOSTS)
    upgrades.start_old_release(PRESENT_HOSTS)
    payloads = {}

    def send_flow(spec: str) -> None:
        with contextlib.suppress(SetupError):
            payloads[spec] = upgrades.send_flow(spec, SENDER)

    # The Send of a coflow that has not resumed can last until the deadline of the others.
    with ThreadPoolExecutor(len(specs)) as executor:
        list(executor.map(send_flow, specs))
    require_condition(payloads, "0.3.0 has resumed no coflow")
    upgrades.start_new_release(confirms_rollback=True, delay=max(0, deadline - time.monotonic()))
    results = [upgrades.check_flow(RECEIVER, *entry) for entry in payloads.items()]
    errors = list(filter(None, results))
    return f"{len(errors)} of {len(results)} complete coflows fail: {errors[0]}" if errors else None


run_upgrade_scenario(check_upgrade, __doc__)
