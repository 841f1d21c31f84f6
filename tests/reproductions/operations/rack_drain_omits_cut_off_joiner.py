#!/usr/bin/python3
"""Z6 (K2126): `coflow drain --rack` exits with 0 without a joiner that has never responded to it.

Two joiners in one rack serve a shard each. One is cut off just before the command, and the
partition heals when that has ended. A host that does not respond must count as not drained, so the
command may exit with 0 only if no joiner of the rack serves afterwards.

--control leaves the partition out.
"""

import subprocess
import time

from shard_support import list_directory, serve_index, start_daemons, start_joiner
from support import FIRST_PORT, run_scenario

LISTED_HOSTS, JOINERS = range(3), (10, 11)


def check_drain(cluster, options):
    start_daemons(cluster, LISTED_HOSTS)
    for host in JOINERS:
        start_joiner(cluster, host, "--rack", "r1")
        serve_index(cluster, host, "search", "v1", shard_ids=[host])

    port = FIRST_PORT + JOINERS[-1]
    rules = "" if options.control else f"udp dport {port} drop; udp sport {port} drop;"
    chain = f"chain input {{ type filter hook input priority 0; {rules} }};"
    subprocess.run(["nft", f"table inet partition {{ {chain} }}"], check=True)
    drain = cluster.run_command(0, "drain", "--rack", "r1", "--timeout", "40s")
    print(f"coflow drain exits with {drain.returncode}: {drain.stdout}{drain.stderr}", end="")
    subprocess.run(["nft", "delete table inet partition"], check=True)
    time.sleep(5)

    names = [host["name"] for host in list_directory(cluster, 0) if host["registrations"]]
    if drain.returncode == 0 and names:
        return f"the rack counts as drained, but {names} still serve"
    return None


run_scenario(check_drain, __doc__)
