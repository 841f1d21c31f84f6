#!/usr/bin/python3
"""O1, O5: after a finished drain and removal, a witness reports lagging_witnesses for good.

The job on host 0 releases its coflows, which ends the drain with exit status 0. The host is stopped and
deleted from the cluster file at once. docs/operations.md requires no entry in removed_host_ids in that case,
and a cluster with hosts of 0.5.0 cannot have one. No host fails. The trigger depends on timing.
With --control, the stop waits for 2 s.
"""

import time

from support import require_condition, run_scenario

DRAINED_HOST = 0
REMAINING_HOSTS = [1, 2, 3, 4, 5]


def check_removal(cluster, options):
    cluster.start_hosts([DRAINED_HOST, *REMAINING_HOSTS])
    specs = [cluster.store_coflow(index + 1, 4, 4, DRAINED_HOST)[0] for index in range(30)]
    cluster.run_command(DRAINED_HOST, "drain", "--timeout", "3s")
    for spec in specs:
        cluster.get_client(DRAINED_HOST).release(spec)
    drained = cluster.run_command(DRAINED_HOST, "drain", "--timeout", "20s")
    require_condition(drained.returncode == 0, f"drain: {drained.stdout}")
    time.sleep(2 if options.control else 0)
    cluster.stop_host(DRAINED_HOST)
    for host in REMAINING_HOSTS:
        cluster.reload_host(host, REMAINING_HOSTS)
    if cluster.wait_for_repair(45):
        return None
    gauges = cluster.get_nonzero_gauges()
    drained = cluster.run_command(min(gauges)[0], "drain", "--timeout", "15s")
    return f"45 s after the removal, the gauges are {gauges}; {drained.stdout.strip()}"


run_scenario(check_removal, __doc__)
