#!/usr/bin/python3
"""Z6 (K2241): beside daemons of 0.7.0, `coflow drain --rack` exits with 0 without a silent joiner.

Two joiners in one rack serve a shard each, and one is paused for 12 s. Host 0 then restarts with
the build under test, and drains the rack. A host that does not respond must count as not drained.
The three listed hosts ran 0.7.0 before. With --control, they run the build under test throughout.
"""

import signal
import sys
import time
from pathlib import Path

from shard_support import list_directory, serve_index, start_daemons, start_joiner
from shard_support import wait_for_propagation
from support import run_scenario

LISTED_HOSTS, JOINERS = range(3), (10, 11)


def add_options(parser) -> None:
    parser.add_argument(
        "--released-build-directory", type=Path, default="build-release-0.7.0/build"
    )


def check_drain(cluster, options) -> str | None:
    if options.control:
        start_daemons(cluster, LISTED_HOSTS)
    else:
        cluster.start_release(options.released_build_directory, LISTED_HOSTS)
    for host in JOINERS:
        start_joiner(cluster, host, "--rack", "r1")
        serve_index(cluster, host, "search", "v1", shard_ids=[host])
    wait_for_propagation()
    cluster.processes[JOINERS[-1]].send_signal(signal.SIGSTOP)
    time.sleep(12)
    cluster.restart_host(0)
    time.sleep(5)
    drain = cluster.run_command(0, "drain", "--rack", "r1", "--timeout", "3s")
    print(f"coflow drain exits with {drain.returncode}: {drain.stdout}{drain.stderr}", end="")
    cluster.processes[JOINERS[-1]].send_signal(signal.SIGCONT)
    time.sleep(5)
    names = [host["name"] for host in list_directory(cluster, 0) if host["registrations"]]
    if drain.returncode == 0 and names:
        return f"the rack counts as drained, but {names} still serve"
    return None


sys.exit(run_scenario(check_drain, __doc__, add_options=add_options))
