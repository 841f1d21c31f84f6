#!/usr/bin/python3
"""K793: in an idle cluster, nothing reports that two running daemons have one host id.

A second daemon with id 0 starts at another address. With --control, the first is killed before.
"""

import signal
import time

from support import run_scenario, wait_until

HOSTS = range(3)
SECOND_PORT = 28000


def check_report(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.wait_for_repair()
    time.sleep(5)
    first_daemon = cluster.processes[0]
    try:
        if options.control:
            cluster.stop_host(0, signal.SIGKILL)
        cluster.directory_names[0], cluster.ports[0] = "h0-second", SECOND_PORT
        cluster.write_cluster_file(0, HOSTS)
        cluster.start_host(0)
        is_reported = bool(wait_until(lambda: "use host id 0" in cluster.read_log(1), 10))
    finally:
        first_daemon.kill()
    if is_reported == options.control:
        return f"host 1 reports {'a' if is_reported else 'no'} duplicate host id"
    return None


if __name__ == "__main__":
    run_scenario(check_report, __doc__)
