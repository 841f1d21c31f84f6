#!/usr/bin/python3
"""S3, B4: while one of three hosts drains, a receiver commits manifests on its own disk alone.

Host 1 drains, which leaves host 2 as the only witness of host 0. Host 2 is killed and keeps its
disk. After host_loss_timeout, host 1 sends flows to host 0, as a draining host may. Host 0 then
loses its disk, and hosts 0 and 2 start again. With --control, host 1 does not drain.
"""

import signal
import time

from support import require_condition, run_scenario

RECEIVER, SENDER, WITNESS = 0, 1, 2


def check_commit_during_drain(cluster, options):
    import coflow

    cluster.start_hosts(range(3))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    # The unreleased flow at SENDER keeps its drain from finishing.
    cluster.store_coflow(1, RECEIVER, RECEIVER, SENDER)
    if not options.control:
        result = cluster.run_command(SENDER, "drain", "--timeout", "2s")
        print(f"drain exits with {result.returncode}: {result.stdout.strip()}")
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    cluster.stop_host(WITNESS, signal.SIGKILL)
    time.sleep(36)

    stored = []
    try:
        for index in range(5):
            stored.append(cluster.store_coflow(index + 2, RECEIVER, SENDER, RECEIVER))
    except (coflow.CoflowError, TimeoutError) as error:
        print("a Send was not acknowledged:", error)
    time.sleep(3)
    print(
        f"{len(stored)} flows are acknowledged; held_copies:",
        cluster.get_nonzero_gauges(("held_copies",)),
    )

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(WITNESS)
    cluster.start_host(RECEIVER)
    time.sleep(3)
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(30))
    print("held_copies, flows_lost:", cluster.get_nonzero_gauges(("held_copies", "flows_lost")))
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_commit_during_drain, __doc__)
