#!/usr/bin/python3
"""O5, O22: the repair gauges return to 0 after a lost host is declared removed.

A receiver is lost, and its holder mirrors the second copy to a third host. The holder's blob is
then deleted, and is rebuilt from the mirror. The operator declares the receiver removed, as
docs/operations.md says. The holder's CopyLoss to that receiver is never withdrawn, so its
`unrepaired_flows` and `unreachable_peers` stay 1, even after `copy_retention` has freed every copy.
--control deletes no blob.
"""

import signal
import time

from support import REPAIR_GAUGES, require_condition, run_scenario, wait_until

HOLDER, RECEIVER = 1, 4
REMAINING_HOSTS = range(4)
SETTINGS = 'copy_retention = "10s"\n'


def count_copies(cluster) -> int:
    return sum(cluster.get_nonzero_gauges(["held_copies"]).values())


def check_gauges(cluster, options) -> str | None:
    cluster.start_hosts(range(5))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, lead=0, sender=HOLDER, receiver=RECEIVER, size=2_000_000)
    time.sleep(4)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    require_condition(cluster.wait_for_repair(), "the loss of the receiver was not repaired")
    require_condition(count_copies(cluster) >= 2, "the copy was not mirrored")
    if not options.control:
        for path in cluster.get_path(HOLDER, "data").glob("blob-*"):
            path.unlink()
        require_condition(
            wait_until(lambda: cluster.get_metrics(HOLDER)["copies_rebuilt"] > 0, 60, 0.5),
            "the deleted blob was not rebuilt",
        )
    time.sleep(10)
    cluster.settings += f"removed_host_ids = [{RECEIVER}]"
    for host in REMAINING_HOSTS:
        cluster.reload_host(host, REMAINING_HOSTS)
    names = (*REPAIR_GAUGES, "unreachable_peers")
    if wait_until(lambda: not cluster.get_nonzero_gauges(names), 60, 1):
        return None
    return (
        f"60 s after the declaration, the gauges are {cluster.get_nonzero_gauges(names)}, "
        f"and the cluster holds {count_copies(cluster)} copies"
    )


run_scenario(check_gauges, __doc__, SETTINGS)
