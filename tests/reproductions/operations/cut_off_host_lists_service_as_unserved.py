#!/usr/bin/python3
"""J8 (K2127): on a host that is cut off, `coflow shards` reports a served service as unserved.

Two joiners serve a shard each, and one listed host is cut off for 20 s. A gather on that host gives
`unavailable`, because it cannot know the shards. `coflow shards` must not exit with 7 there.

--control leaves the partition out.
"""

import subprocess
import time

from shard_support import run_query, serve_index, start_daemons, start_joiner
from support import FIRST_PORT, run_scenario

LISTED_HOSTS, JOINERS = range(3), (10, 11)
LEAD = 0
NOT_FOUND_EXIT_STATUS = 7


def check_listing(cluster, options):
    start_daemons(cluster, LISTED_HOSTS)
    for host in JOINERS:
        start_joiner(cluster, host)
        serve_index(cluster, host, "search", "v1", shard_ids=[host])

    if not options.control:
        rules = f"""table inet partition {{ chain input {{ type filter hook input priority 0;
            udp dport {FIRST_PORT + LEAD} drop; udp sport {FIRST_PORT + LEAD} drop; }}; }}"""
        subprocess.run(["nft", rules], check=True)
    time.sleep(20)

    _, _, errors = run_query(cluster.get_client(LEAD), "search", shard_ids=JOINERS)
    print(f"Errors of a gather: {errors}")
    listing = cluster.run_command(LEAD, "shards", "search")
    if listing.returncode == NOT_FOUND_EXIT_STATUS:
        return f"coflow shards exits with {listing.returncode}: {listing.stderr.strip()}"
    return None


run_scenario(check_listing, __doc__)
