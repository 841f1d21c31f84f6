#!/usr/bin/python3
"""K2115: a gather gets `not_found` for a served shard if its new host restarts during a move.

Shard 0 moves from host 1 to host 2 as docs/shards.md describes, while a gather waits in the queue
of host 1. The daemon of host 2 restarts meanwhile, and its process renews 0.1 s late. With
--handler-error, nothing restarts, and the handler on host 2 raises UnavailableError. With
--control, the gather starts after the move.
"""

import signal
import sys
import threading
import time

from shard_support import start_daemons, start_server, wait_for_propagation
from support import run_scenario

ROUND_COUNT = 5


def add_options(parser) -> None:
    parser.add_argument("--handler-error", action="store_true")


def run(cluster, options) -> str | None:
    import coflow

    def fail_request(request) -> None:
        raise coflow.UnavailableError("the index is busy")

    start_daemons(cluster, range(3))
    client, old_server, is_idle = cluster.get_client(0), cluster.get_client(1), threading.Event()
    old_server.serve("search", lambda request: bytes(is_idle.wait()), shard_ids=[1])
    if options.handler_error:
        cluster.get_client(2).serve("search", fail_request, shard_ids=[0])
    else:
        process = start_server(cluster, "new", 2, "search", "--shard-ids", 0)
    errors = []
    for _ in range(ROUND_COUNT):
        old_server.update_service("search", shard_ids=[1] if options.control else [0, 1])
        wait_for_propagation()
        is_idle.clear()
        client.gather("search", shard_ids=[1], timeout=5)  # It holds the worker of host 1.
        if not options.handler_error:
            process.send_signal(signal.SIGSTOP)
            cluster.stop_host(2)
        gather = client.gather("search", shard_ids=[0], preferred_hosts=[1], timeout=5)
        time.sleep(0.02)
        old_server.update_service("search", shard_ids=[1])
        is_idle.set()
        if not options.handler_error:
            cluster.start_host(2)
            time.sleep(0.1)
            process.send_signal(signal.SIGCONT)
        errors += [reply.error for reply in gather]
    print("errors:", [type(error).__name__ for error in errors if error])
    errors = [error for error in errors if isinstance(error, coflow.NotFoundError)]
    return f"{len(errors)} of {ROUND_COUNT} gathers got {errors[0]!r}" if errors else None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
