#!/usr/bin/python3
"""K2186 and K2189: a version of weight 0 answers while a silent host serves one with a weight.

Host 1 serves shard 0 as "v1", and host 3 as "v2" with weight 0. The daemon of host 1 is paused.
--trigger other_replica (K2186): host 2 also serves "v1", and its process ends once host 1 has left
the directory. With --control, that process ends before the pause.
--trigger restart (K2189): the daemon of host 1 has restarted before the pause, and its process has
not yet renewed the registration. With --control, the process has renewed it.
"""

import signal
import sys
import time

from shard_support import (
    list_directory,
    run_query,
    serve_index,
    start_daemons,
    start_server,
    wait_for_propagation,
)
from support import require_condition, run_scenario, wait_until

SERVER_ARGUMENTS = ("search", "--shard-ids", 0, "--version", "v1")


def add_options(parser) -> None:
    triggers = ["other_replica", "restart"]
    parser.add_argument("--trigger", choices=triggers, default=triggers[0])


def pause_daemon(cluster) -> None:
    wait_for_propagation()
    cluster.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(12)
    print("states:", [host.get("state") for host in list_directory(cluster, 0)])


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(4))
    server = start_server(cluster, "server", 1, *SERVER_ARGUMENTS)
    serve_index(cluster, 3, "search", "v2", shard_ids=[0], weight=0)
    lead = cluster.get_client(0)
    if options.trigger == "other_replica":
        other_server = start_server(cluster, "other_server", 2, *SERVER_ARGUMENTS)
        if options.control:
            other_server.kill()
        pause_daemon(cluster)
        other_server.kill()
    else:
        if not options.control:
            server.send_signal(signal.SIGSTOP)
        cluster.restart_host(1)
        pause_daemon(cluster)
        server.send_signal(signal.SIGCONT)
        time.sleep(20)
    wait_for_propagation()
    results = [run_query(lead, "search", shard_ids=[0], timeout=0.5) for _ in range(20)]
    print("errors of the last query:", results[-1][2])
    cluster.processes[1].send_signal(signal.SIGCONT)
    has_recovered = wait_until(
        lambda: run_query(lead, "search", shard_ids=[0])[0].version == "v1", 5
    )
    require_condition(has_recovered, 'host 1 does not serve "v1" after its pause')
    if count := sum(words == ["search/0@v2"] for _, words, _ in results):
        return f"the version of weight 0 answered {count} of {len(results)} queries"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
