#!/usr/bin/python3
"""K1968: a joiner that was killed and replaced makes a shard that is retired later "unavailable".

A joiner serves shard 1 as "v1" and is killed. After its record has expired, another host serves the
shard, and later gives it up with UpdateService. So the host that last served it runs, and a gather
must get kNotFound. --wait delays the check. With --control, the joiner stops cleanly.
"""

import signal
import sys
import time

from shard_support import list_directory, run_query, serve_index, start_daemons, start_joiner
from support import require_condition, run_scenario, wait_until

JOINER = 3


def add_options(parser) -> None:
    parser.add_argument("--wait", type=float, default=5, help="in seconds")


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(3))
    start_joiner(cluster, JOINER)
    serve_index(cluster, 1, "search", "v1", shard_ids=[0])
    serve_index(cluster, JOINER, "search", "v1", shard_ids=[1])
    cluster.processes.pop(JOINER).send_signal(signal.SIGTERM if options.control else signal.SIGKILL)
    has_left = wait_until(lambda: len(list_directory(cluster, 0)) == 3, 30)
    require_condition(has_left, "the joiner stays in the directory")
    cluster.get_client(1).update_service("search", shard_ids=[0, 1])
    errors = run_query(cluster.get_client(0), "search", shard_ids=[0, 1])[2]
    require_condition(not errors, f"with the replacement: {errors}")
    cluster.get_client(1).update_service("search", shard_ids=[0])
    time.sleep(options.wait)
    (error,) = run_query(cluster.get_client(0), "search", shard_ids=[0, 1])[2]
    return None if isinstance(error, coflow.NotFoundError) else f"shard 1 gets {error!r}"


sys.exit(run_scenario(run, __doc__, add_options=add_options))
