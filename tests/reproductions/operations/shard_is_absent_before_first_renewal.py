#!/usr/bin/python3
"""K2005 to K2007: a shard gets kNotFound between its daemon's restart and its process's renewal.

One process serves one shard, and its daemon is killed and started again while gathers run.
--trigger listed_host (K2005): the daemon is a listed host, and another host leads the gathers.
--trigger joiner (K2006): the daemon is a joiner.
--trigger local_lead (K2007): the daemon is a listed host, stops cleanly, and leads the gathers.
--trigger previous_release (K2161): as listed_host, but that daemon runs 0.7.0.
With --control, the daemon is paused instead.
"""

import signal
import sys
import threading
import time
from pathlib import Path

from shard_support import start_daemons, start_joiner, start_server
from support import require_condition, run_scenario

RESTART_COUNT = 5
SERVING_HOST = 2


def add_options(parser) -> None:
    triggers = ["listed_host", "joiner", "local_lead", "previous_release"]
    parser.add_argument("--trigger", choices=triggers, default=triggers[0])
    parser.add_argument("--released-build-directory", default="build-release-0.7.0/build")


def interrupt_daemon(cluster, options) -> None:
    if options.control:
        cluster.processes[SERVING_HOST].send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        cluster.processes[SERVING_HOST].send_signal(signal.SIGCONT)
        return
    is_planned = options.trigger == "local_lead"
    cluster.stop_host(SERVING_HOST, signal.SIGTERM if is_planned else signal.SIGKILL)
    if options.trigger == "joiner":
        start_joiner(cluster, SERVING_HOST)
    else:
        cluster.start_host(SERVING_HOST)


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(2 if options.trigger == "joiner" else 3))
    if options.trigger == "joiner":
        start_joiner(cluster, SERVING_HOST)
    start_server(cluster, "server", SERVING_HOST, "search", "--shard-ids", 0, "--version", "v1")
    if options.trigger == "previous_release":
        cluster.stop_host(SERVING_HOST)
        cluster.erase_data_directory(SERVING_HOST)
        cluster.build_directory = Path(options.released_build_directory).resolve()
        cluster.start_host(SERVING_HOST)
        time.sleep(3)
    # A client of its own, since stop_host closes the cluster's.
    lead = SERVING_HOST if options.trigger == "local_lead" else 0
    client = coflow.Client(str(cluster.get_path(lead, "socket")))
    has_ended, gathers = threading.Event(), []

    def start_gathers() -> None:
        while not has_ended.wait(0.002):
            gathers.append(client.gather("search", shard_ids=[0], timeout=1))

    thread = threading.Thread(target=start_gathers)
    thread.start()
    for _ in range(RESTART_COUNT):
        interrupt_daemon(cluster, options)
        time.sleep(1.5)
    has_ended.set()
    thread.join()
    errors = [reply.error for gather in gathers for reply in gather]
    require_condition(errors[-1] is None, f"the last gather has failed: {errors[-1]}")
    absences = [error for error in errors if isinstance(error, coflow.NotFoundError)]
    if absences:
        return f"{len(absences)} gathers in {RESTART_COUNT} restarts got {absences[-1]!r}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
