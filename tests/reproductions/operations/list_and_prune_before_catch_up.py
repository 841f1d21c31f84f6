#!/usr/bin/python3
"""O15, B5: `list` answers from a restored disk before the host has caught up, and `prune` does nothing.

Host 0 receives coflows 1 and 2 and is backed up. Coflow 1 is released and coflow 3 completes. All
daemons are killed, as by a power loss, and host 0 is restored and starts first. `list` and `prune`
must fail, or show exactly coflows 2 and 3 as complete. With --no-restore, host 0 keeps its disk.
With --control, the other hosts start too.
"""

import json
import shutil
import signal

from support import require_condition, run_scenario

HOSTS = range(4)
RECEIVER, SENDER = 0, 1
EXPECTED_STATUSES = {2: "complete", 3: "complete"}


def check_listing(cluster, options):
    cluster.start_hosts(HOSTS)
    released_spec, _ = cluster.store_coflow(1, SENDER, SENDER, RECEIVER)
    cluster.store_coflow(2, SENDER, SENDER, RECEIVER)
    cluster.stop_host(RECEIVER)
    shutil.copytree(cluster.get_path(RECEIVER, "data"), cluster.get_path(RECEIVER, "backup"))
    cluster.start_host(RECEIVER)
    cluster.store_coflow(3, SENDER, SENDER, RECEIVER)
    cluster.get_client(RECEIVER).release(released_spec)
    for host in HOSTS:
        cluster.stop_host(host, signal.SIGKILL)
    if not options.no_restore:
        cluster.erase_data_directory(RECEIVER)
        cluster.get_path(RECEIVER, "backup").rename(cluster.get_path(RECEIVER, "data"))
    for host in HOSTS if options.control else [RECEIVER]:
        cluster.start_host(host)
    if options.control:
        require_condition(cluster.wait_for_repair(), "the gauges did not become 0")
    violations = []
    for command in (["list"], ["prune", "--older-than", "0s"]):
        result = cluster.run_command(RECEIVER, *command, "--json")
        if result.returncode != 0:
            continue
        statuses = {
            report["id"]: report["status"] for report in map(json.loads, result.stdout.splitlines())
        }
        if statuses != EXPECTED_STATUSES:
            violations.append(f"`{command[0]}` exits with 0 and shows {statuses}")
    return "; ".join(violations)


run_scenario(
    check_listing,
    __doc__,
    add_options=lambda parser: parser.add_argument("--no-restore", action="store_true"),
)
