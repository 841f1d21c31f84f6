#!/usr/bin/python3
"""O5, S1, S3: a reload that omits a host for 3 s erases the second copies of its older flows.

The flows are older than copy_retention (20 s here, 1 h by default). Their holders reload a cluster
file without the receiver, and the correct file 3 s later. When the repair gauges are 0 on every
host, the receiver loses its disk. With --control, both reloads have the correct file.
"""

import signal
import time

from support import require_condition, run_scenario

HOSTS = range(8)
RECEIVER = 7
COPY_RETENTION_SECONDS = 20


def check_omitted_host(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    # On each holder, the erasure races with the copy to a partner, so there are several holders.
    other_hosts = [host for host in HOSTS if host != RECEIVER]
    stored = [cluster.store_coflow(sender + 1, 1, sender, RECEIVER) for sender in other_hosts]
    time.sleep(COPY_RETENTION_SECONDS + 1)
    print("held_copies before the reloads:", cluster.get_nonzero_gauges(("held_copies",)))

    for host in other_hosts:
        cluster.reload_host(host, HOSTS if options.control else other_hosts)
        time.sleep(0.15)  # Gives each holder another phase of its timers.
    time.sleep(2)
    for host in other_hosts:
        cluster.reload_host(host, HOSTS)
    time.sleep(options.wait_seconds)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    print(
        "the repair gauges are 0 on every host; held_copies:",
        cluster.get_nonzero_gauges(("held_copies",)),
    )

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(30)
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(
    check_omitted_host,
    __doc__,
    f'copy_retention = "{COPY_RETENTION_SECONDS}s"',
    lambda parser: parser.add_argument(
        "--wait-seconds",
        type=float,
        default=35,
        help="the time between the correct reload and the disk loss",
    ),
)
