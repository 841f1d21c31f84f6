#!/usr/bin/python3
"""K2188: a lead that loads its directory from a host of 0.7.0 reports a silent joiner's shard as absent.

Three listed hosts run 0.7.0. A joiner serves shard 0 of "documents", and of "search" as "v1". Host 1
serves "search" as "v2" with weight 0. The joiner's daemon is paused for 12 s, and then host 0
restarts with the build under test. With --control, all hosts run that build from the start.
"""

import signal
import sys
import time
from pathlib import Path

from shard_support import run_query, serve_index, start_daemons, start_joiner, wait_for_propagation
from support import require_condition, run_scenario, wait_until

JOINER = 3


def add_options(parser) -> None:
    parser.add_argument(
        "--released-build-directory", type=Path, default="build-release-0.7.0/build"
    )


def run(cluster, options) -> str | None:
    import coflow

    if options.control:
        start_daemons(cluster, range(3))
    else:
        cluster.start_release(options.released_build_directory, range(3))
    start_joiner(cluster, JOINER)
    serve_index(cluster, JOINER, "documents", "", shard_ids=[0])
    serve_index(cluster, JOINER, "search", "v1", shard_ids=[0])
    serve_index(cluster, 1, "search", "v2", shard_ids=[0], weight=0)
    wait_for_propagation()
    cluster.processes[JOINER].send_signal(signal.SIGSTOP)
    time.sleep(12)
    cluster.restart_host(0)
    time.sleep(6)
    lead = cluster.get_client(0)
    (error,) = run_query(lead, "documents", shard_ids=[0])[2]
    words = run_query(lead, "search", shard_ids=[0])[1]
    outcome = f"documents gets {error!r}, and search the replies {words}"
    print(outcome)
    cluster.processes[JOINER].send_signal(signal.SIGCONT)
    has_recovered = wait_until(lambda: run_query(lead, "documents", shard_ids=[0])[1], 5)
    require_condition(has_recovered, "the joiner does not serve its shard after the pause")
    return outcome if isinstance(error, coflow.NotFoundError) or words else None


sys.exit(run_scenario(run, __doc__, add_options=add_options))
