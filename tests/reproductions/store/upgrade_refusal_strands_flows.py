#!/usr/bin/python3
"""B4: the flows of a directory that is refused after a rollback to 0.3.0 can still be exported.

The refusal comes after the start has raised the format, so 0.3.0 (--old-build-directory) no longer opens
that directory. With --control, there is no rollback, and the flow must be readable.
"""

from upgrade_support import Upgrades, run_upgrade_scenario

RECEIVER, SENDER = 0, 2
# 0.3.0 completes a coflow whatever its key only if at most one host is absent.
RESTORED_HOSTS = [RECEIVER, SENDER, 3, 4]


def check_export(cluster, options) -> str | None:
    upgrades = Upgrades(cluster, options)
    upgrades.start_old_release()
    upgrades.store_coflow(1, SENDER, RECEIVER)
    if not options.control:
        upgrades.create_backups(RESTORED_HOSTS)
        upgrades.start_new_release()
        upgrades.restore_backups(RESTORED_HOSTS)
        upgrades.start_old_release(RESTORED_HOSTS)
    spec, payload = upgrades.store_coflow(2, SENDER, RECEIVER)
    upgrades.start_new_release()
    error = upgrades.check_flow(RECEIVER, spec, payload)
    if options.control:
        return error
    # Its registrars are restored too, so the receiver first asks for a recovery.
    if "coflow recover" in (error or ""):
        cluster.recover_hosts(hosts=[RECEIVER])
        error = upgrades.check_flow(RECEIVER, spec, payload)
    if "orphans export" not in (error or ""):
        return f"the Read gives {error or 'the flow'}, and no refusal that names the remedy"
    output_directory = cluster.directory / "export"
    exported = cluster.run_command(RECEIVER, "orphans", "export", "--output", output_directory)
    if any(path.read_bytes() == payload for path in output_directory.glob("*/*/*")):
        return None
    return f"the export lacks the flow: {exported.stderr}"


run_upgrade_scenario(check_export, __doc__)
