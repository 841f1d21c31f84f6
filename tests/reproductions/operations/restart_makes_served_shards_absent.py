#!/usr/bin/python3
"""K1966: after a planned restart, other leads report that no host serves a running process's shards.

A listed host has eight processes with one shard each. Its daemon restarts while another host gathers
all shards. One process is paused until --pause seconds after the start, so that it renews its
registration later than the others. With --control, the paused process has all shards.
"""

import signal
import sys
import threading
import time

from shard_support import start_daemons, start_server
from support import run_scenario

SHARD_IDS = range(8)
RESTART_COUNT = 3
SERVING_HOST = 2


def add_options(parser) -> None:
    parser.add_argument("--pause", type=float, default=0.2)


def run(cluster, options) -> str | None:
    start_daemons(cluster, range(3))
    for shard_ids in ["0-7"] if options.control else SHARD_IDS:
        flags = ["--shard-ids", shard_ids, "--version", "v1"]
        server = start_server(cluster, f"server{shard_ids}", SERVING_HOST, "search", *flags)
    client, has_ended, gathers = cluster.get_client(0), threading.Event(), []

    def start_gathers() -> None:
        while not has_ended.wait(0.002):
            gathers.append(client.gather("search", shard_ids=SHARD_IDS, timeout=0.1))

    thread = threading.Thread(target=start_gathers)
    thread.start()
    for _ in range(RESTART_COUNT):
        cluster.stop_host(SERVING_HOST)
        server.send_signal(signal.SIGSTOP)
        cluster.start_host(SERVING_HOST)
        time.sleep(options.pause)
        server.send_signal(signal.SIGCONT)
        time.sleep(1.5)
    has_ended.set()
    thread.join()
    absences = []
    for gather in gathers:
        absences += [reply.error for reply in gather if "no host serves" in str(reply.error)][:1]
    if absences:
        return f"{len(absences)} gathers in {RESTART_COUNT} restarts got {absences[-1]!r}"
    return None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
