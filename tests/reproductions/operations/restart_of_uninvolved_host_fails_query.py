#!/usr/bin/python3
"""O10: the documented restart of a host fails stored queries in which that host has no role.

Host 0 leads, sends and receives stored coflows with a timeout of 30 ms, which take about 4 ms. Hosts
2, 3 and 4 are drained and restarted in turn, and 30 coflows run while each is stopped. A busy machine
can cause a miss too, so the promise counts as broken only if most restarts have one. With --control,
the drained host keeps running.
"""

import itertools
import time

from support import require_condition, run_scenario


def check_uninvolved_restart(cluster, options):
    import coflow

    cluster.start_hosts(range(5))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    coflow_ids = itertools.count(1)

    def count_misses():
        miss_count = 0
        for _ in range(30):
            try:
                cluster.store_coflow(next(coflow_ids), 0, 0, 0, size=1000, timeout=0.03)
            except coflow.MissedError:
                miss_count += 1
        return miss_count

    count_misses()  # Warms up the estimates of the round trip and the sync latency.
    miss_counts = []
    for host in (2, 3, 4) * 3:
        require_condition(
            cluster.run_command(host, "drain", "--timeout", "30s").returncode == 0,
            f"drain of host {host} failed",
        )
        if options.control:
            miss_counts.append(count_misses())
            cluster.run_command(host, "undrain")
        else:
            cluster.stop_host(host)
            miss_counts.append(count_misses())
            cluster.start_host(host)
        require_condition(cluster.wait_for_repair(), f"host {host} did not catch up")
        time.sleep(1.5)
    print("misses in each restart:", miss_counts)
    affected_count = sum(miss_count > 0 for miss_count in miss_counts)
    if 2 * affected_count > len(miss_counts):
        return f"a query missed in {affected_count} of {len(miss_counts)} planned restarts"
    return None


run_scenario(check_uninvolved_restart, __doc__)
