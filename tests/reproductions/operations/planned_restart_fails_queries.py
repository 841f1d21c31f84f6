#!/usr/bin/python3
"""O10: the documented restart of a shard's daemon fails queries although a replica is idle.

Hosts 1 and 2 are the replicas of one shard, whose handler takes 0.6 s of a timeout of 1 s. Each is
drained, stopped with SIGTERM, started after 0.5 s and checked with `doctor`, one at a time. The lead
is not restarted. With --control, each host is drained and undrained without a restart.
"""

import threading
import time

from support import require_condition, run_scenario

LEAD, REPLICAS = 0, [1, 2]


def handle_request(request):
    time.sleep(0.6)
    return b"reply"


def check_planned_restart(cluster, options):
    import coflow

    cluster.start_hosts([LEAD, *REPLICAS])
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    servers = [coflow.Client(str(cluster.get_path(host, "socket"))) for host in REPLICAS]
    for server in servers:
        server.serve("search", handle_request, thread_count=64)
    gathers = []
    is_finished = threading.Event()

    def start_gathers():
        while not is_finished.wait(0.05) and len(gathers) < 2000:
            gathers.append(cluster.get_client(LEAD).gather("search", [REPLICAS], timeout=1))

    thread = threading.Thread(target=start_gathers, daemon=True)
    thread.start()
    time.sleep(3)
    for host in REPLICAS * 4:
        require_condition(
            cluster.run_command(host, "drain", "--timeout", "30s").returncode == 0,
            f"drain of host {host} failed",
        )
        if options.control:
            time.sleep(0.5)
            cluster.run_command(host, "undrain")
        else:
            cluster.stop_host(host)
            time.sleep(0.5)
            cluster.start_host(host)
        require_condition(
            cluster.run_command(host, "doctor").returncode == 0, f"doctor on host {host} failed"
        )
        time.sleep(2)
    is_finished.set()
    thread.join()
    missed_count = sum(gather.wait().status != "complete" for gather in gathers)
    print(f"{missed_count} of {len(gathers)} gathers missed")
    return f"{missed_count} gathers missed during 8 planned restarts" if missed_count else None


run_scenario(check_planned_restart, __doc__)
