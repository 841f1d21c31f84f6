#!/usr/bin/python3
"""S9, B3: the upgrade after a partial rollback undoes the release of a single flow.

Host 0 receives two flows from host 1 on 0.3.0 (--old-build-directory). Five hosts are backed up and
upgraded. All but host 1 return to 0.3.0 and their backups. The job releases flow 0, and all hosts are
upgraded again, with --confirm-rollback. With --control, host 1 is restored too.
"""

from concurrent.futures import ThreadPoolExecutor

from upgrade_support import HOSTS, Upgrades, require_condition, run_upgrade_scenario

RECEIVER, ABSENT_HOST = 0, 1
PRESENT_HOSTS = [host for host in HOSTS if host != ABSENT_HOST]


def check_upgrade(cluster, options):
    def run_checked(host, *arguments):
        result = cluster.run_command(host, *arguments)
        require_condition(result.returncode == 0, f"{arguments[0]}: {result.stderr}")
        return result.stdout.strip()

    upgrades = Upgrades(cluster, options)
    upgrades.start_old_release()
    spec = run_checked(RECEIVER, "open", "--flows", 2, "--timeout", "10s")
    with ThreadPoolExecutor() as executor:
        other_send = executor.submit(run_checked, ABSENT_HOST, "send", spec, 1, __file__)
        upgrades.send_flow(spec, ABSENT_HOST)
        other_send.result()
    upgrades.create_backups(HOSTS)
    upgrades.start_new_release()
    upgrades.restore_backups(HOSTS if options.control else PRESENT_HOSTS)
    upgrades.start_old_release(PRESENT_HOSTS)
    run_checked(RECEIVER, "release", spec, "--only", 0)
    upgrades.start_new_release(confirms_rollback=True)
    output_directory = cluster.directory / "output"
    result = cluster.run_command(RECEIVER, "recv", spec, "--only", 0, "-o", output_directory)
    print("recv:", result.returncode, result.stderr)
    return "a released flow is delivered again" if result.returncode == 0 else None


run_upgrade_scenario(check_upgrade, __doc__)
