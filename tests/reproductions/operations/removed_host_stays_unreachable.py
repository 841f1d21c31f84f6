#!/usr/bin/python3
"""O22: `unreachable_peers` counts no host that is declared removed.

A receiver returns with an empty disk, and is lost for good while it fetches its flow from the
holder. The operator declares it removed, as docs/operations.md says. The holder never ends that
transfer, so CoflowPeersUnreachable fires until its restart, and the deleted blob stays open after
`copy_retention` and `coflow orphans prune`. --control loses the receiver after the transfer.
"""

import os
import signal
import time
from pathlib import Path

from support import require_condition, run_scenario, wait_until

HOLDER, RECEIVER = 1, 4
REMAINING_HOSTS = range(4)
SETTINGS = 'link_mbps = 100\ncopy_retention = "10s"\n'


def list_open_blobs(cluster) -> list[str]:
    links = Path(f"/proc/{cluster.processes[HOLDER].pid}/fd").iterdir()
    names = [os.path.basename(os.path.realpath(link)) for link in links]
    return [name for name in names if name.startswith("blob-")]


def check_gauge(cluster, options) -> str | None:
    cluster.start_hosts(range(5))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, lead=0, sender=HOLDER, receiver=RECEIVER, size=40_000_000, timeout=30)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(RECEIVER)
    time.sleep(1.5)
    if options.control:
        require_condition(cluster.wait_for_repair(), "the flow was not recovered")
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    time.sleep(10)
    cluster.settings += f"removed_host_ids = [{RECEIVER}]"
    for host in REMAINING_HOSTS:
        cluster.reload_host(host, REMAINING_HOSTS)
    require_condition(cluster.wait_for_repair(), "the loss of the receiver was not repaired")
    require_condition(
        wait_until(lambda: cluster.get_metrics(HOLDER)["orphaned_flows"], 60),
        "the holder has no orphan",
    )
    for host in REMAINING_HOSTS:
        pruned = cluster.run_command(host, "orphans", "prune", "--all")
        require_condition(pruned.returncode == 0, f"prune: {pruned.stderr}")
    names = ("unreachable_peers", "held_copies")
    if wait_until(lambda: not cluster.get_nonzero_gauges(names), 60, 1):
        return None
    return (
        f"60 s after the declaration, the gauges are {cluster.get_nonzero_gauges(names)}, doctor "
        f"exits with {cluster.run_command(HOLDER, 'doctor').returncode}, and the holder has "
        f"descriptors of {list_open_blobs(cluster)}"
    )


run_scenario(check_gauge, __doc__, SETTINGS)
