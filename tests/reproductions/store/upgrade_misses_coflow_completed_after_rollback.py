#!/usr/bin/python3
"""B4, S11, O12: a lead ignores a success that 0.3.0 reported after a rollback.

On 0.3.0 (--old-build-directory), each host but one opens coflows for itself and for another receiver. Five
hosts are backed up and upgraded. All but host 1, which is down, return to 0.3.0 and their backups, and the
coflows that 0.3.0 resumes complete. All hosts are upgraded again after the deadline, with --confirm-rollback.
With --control, host 1 is restored too.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from upgrade_support import HOSTS, Upgrades, make_payload, require_condition, run_upgrade_scenario

ABSENT_HOST = 1
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]
TIMEOUT_SECONDS = 45


def check_upgrade(cluster, options) -> str | None:
    upgrades = Upgrades(cluster, options)
    coflows = []
    # 0.3.0 resumes only the coflows of which host 1 is no witness.
    for index, lead in enumerate(PRESENT_HOSTS * 3):
        if index % len(PRESENT_HOSTS) == 0:
            upgrades.start_old_release()
        for receiver in (lead, PRESENT_HOSTS[(index + 1) % len(PRESENT_HOSTS)]):
            arguments = ["--id", len(coflows) + 1, "--flow", f"0:h{receiver}"]
            opened = cluster.run_command(lead, "open", *arguments, f"--timeout={TIMEOUT_SECONDS}s")
            require_condition(opened.returncode == 0, f"open: {opened.stderr}")
            sender = PRESENT_HOSTS[(index + 2) % len(PRESENT_HOSTS)]
            coflows.append((opened.stdout.strip(), lead, sender, receiver))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    upgrades.create_backups(HOSTS)
    upgrades.start_new_release()
    upgrades.restore_backups(HOSTS if options.control else PRESENT_HOSTS)
    upgrades.start_old_release(PRESENT_HOSTS)
    payload = make_payload(0, 0, 50_000)
    source_path = cluster.directory / "source"
    source_path.write_bytes(payload)

    def send_flow(coflow):
        spec, _, sender, receiver = coflow
        sent = cluster.run_command(sender, "send", spec, 0, source_path, "--to", f"h{receiver}")
        return coflow if sent.returncode == 0 else None

    with ThreadPoolExecutor(len(coflows)) as executor:
        complete_coflows = list(filter(None, executor.map(send_flow, coflows)))
    require_condition(complete_coflows, "0.3.0 has resumed no coflow")
    upgrades.start_new_release(confirms_rollback=True, delay=max(0, deadline - time.monotonic()))
    violations = []
    for spec, lead, _, receiver in complete_coflows:
        status = cluster.run_command(lead, "status", spec)
        error = upgrades.check_flow(receiver, spec, payload)
        report = (
            f"lead {lead} reports {(status.stdout + status.stderr).strip()!r}, "
            f"Read on host {receiver}: {error or 'delivered'}"
        )
        print(report)
        if error or "complete" not in status.stdout:
            violations.append(report)
    if not violations:
        return None
    return f"{len(violations)} of {len(complete_coflows)} complete coflows: {violations[0]}"


run_upgrade_scenario(check_upgrade, __doc__)
