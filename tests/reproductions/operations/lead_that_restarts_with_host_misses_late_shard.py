#!/usr/bin/python3
"""K2060: a lead that restarts together with a shard's host reports that shard as absent.

Each of three listed hosts has two processes. One of them is paused while the three daemons are
killed and started, and so renews its registration about 0.5 s late. Two joiners keep running.
The loss of datagrams makes the race likelier; without loss it takes about 100 rounds under load.
With --control, the daemons restart one after the other.
"""

import contextlib
import signal
import subprocess
import sys
import threading
import time

from shard_support import start_daemons, start_joiner, start_server
from support import require_condition, run_scenario, wait_until

LISTED_HOSTS = range(3)
JOINERS = range(3, 5)
LATE_SHARDS = [10 + host for host in LISTED_HOSTS]


def add_options(parser) -> None:
    parser.add_argument("--round-count", type=int, default=100)
    parser.add_argument("--loss-percent", type=int, default=25)


def restart_daemons(cluster, hosts) -> None:
    for host in hosts:
        cluster.stop_host(host, signal.SIGKILL)
    for host in hosts:
        cluster.start_host(host, waits=False)
    for host in hosts:
        cluster.wait_for_start(host)
    time.sleep(0.3)


def list_errors(cluster, leads) -> list:
    gathers = {
        lead: cluster.get_client(lead).gather("search", shard_ids=LATE_SHARDS, timeout=1)
        for lead in leads
    }
    return [(lead, reply.error) for lead in leads for reply in gathers[lead] if reply.error]


def start_joiner_gathers(cluster) -> None:
    """Their requests make the joiners notice each restart at once."""
    clients = [cluster.get_client(host) for host in JOINERS]

    def run_gathers() -> None:
        with contextlib.suppress(Exception):  # The clients are closed at the end.
            while True:
                for client in clients:
                    client.gather("search", shard_ids=list(LISTED_HOSTS), timeout=0.2)
                time.sleep(0.005)

    threading.Thread(target=run_gathers, daemon=True).start()


def drop_datagrams(percent: int) -> None:
    rule = f"meta l4proto udp numgen random mod 100 < {percent} drop"
    table = f"table inet loss {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, LISTED_HOSTS)
    for host in JOINERS:
        start_joiner(cluster, host, seed_hosts=(0, 1))
    late_processes = []
    for host, shard_id in zip(LISTED_HOSTS, LATE_SHARDS):
        start_server(cluster, f"timely{host}", host, "search", "--shard-ids", host)
        late_processes.append(
            start_server(cluster, f"late{host}", host, "search", "--shard-ids", shard_id)
        )
    start_joiner_gathers(cluster)
    drop_datagrams(options.loss_percent)
    for round_index in range(options.round_count):
        is_served = wait_until(lambda: not list_errors(cluster, [*LISTED_HOSTS, *JOINERS]), 20)
        require_condition(is_served, f"a gather fails before round {round_index}")
        for process in late_processes:
            process.send_signal(signal.SIGSTOP)
        for hosts in [[host] for host in LISTED_HOSTS] if options.control else [LISTED_HOSTS]:
            restart_daemons(cluster, hosts)
        errors = list_errors(cluster, [*LISTED_HOSTS, *JOINERS])
        if absences := [item for item in errors if isinstance(item[1], coflow.NotFoundError)]:
            return f"in round {round_index}, these leads got kNotFound: {absences}"
        for process in late_processes:
            process.send_signal(signal.SIGCONT)
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
