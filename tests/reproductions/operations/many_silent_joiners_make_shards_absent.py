#!/usr/bin/python3
"""V2 (K2123): a lead that starts while over 128 joiners are cut off reports their shards as absent.

Each of 150 joiners serves one shard, and a partition cuts them off from three listed hosts. Once
they have left the directory, one of those hosts restarts. Its gather must give `unavailable` for
every shard, as that of the other hosts does, and `not_found` for none.

--control uses 120 joiners. --without-restart waits for 10 minutes instead of the restart.
"""

import collections
import concurrent.futures
import subprocess
import time

from shard_support import list_directory, run_query, serve_index, start_daemons, start_joiner
from support import FIRST_PORT, require_condition, run_scenario, wait_until

LISTED_HOSTS = range(3)
LEAD, OTHER_LEAD = 0, 1
FIRST_JOINER = 10
TOMBSTONE_LIFETIME_S = 600


def cut_off_joiners() -> None:
    port = FIRST_PORT + FIRST_JOINER
    rules = f"""table inet partition {{ chain input {{ type filter hook input priority 0;
        udp sport < {port} udp dport >= {port} drop;
        udp sport >= {port} udp dport < {port} drop; }}; }}"""
    subprocess.run(["nft", rules], check=True)


def check_errors(cluster, options):
    def count_errors(lead: int) -> collections.Counter:
        update, _, errors = run_query(cluster.get_client(lead), "search", shard_ids=joiners)
        counts = collections.Counter(type(error).__name__ for error in errors)
        print(f"Lead {lead}: {update.status}, with the errors {dict(counts)}")
        return counts

    joiners = range(FIRST_JOINER, FIRST_JOINER + (120 if options.control else 150))
    start_daemons(cluster, LISTED_HOSTS)
    for host in joiners:
        start_joiner(cluster, host, seed_hosts=LISTED_HOSTS)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda h: serve_index(cluster, h, "search", "v1", shard_ids=[h]), joiners))
    require_condition(wait_until(lambda: not count_errors(LEAD), 10, 1), "a shard does not reply")

    cut_off_joiners()
    require_condition(
        wait_until(lambda: len(list_directory(cluster, OTHER_LEAD)) == len(LISTED_HOSTS), 90, 1),
        "the joiners stay in the directory",
    )
    time.sleep(2)
    count_errors(LEAD)
    if options.without_restart:
        time.sleep(TOMBSTONE_LIFETIME_S + 10)
    else:
        cluster.restart_host(LEAD)
        time.sleep(12)
    count_errors(OTHER_LEAD)
    if count := count_errors(LEAD)["NotFoundError"]:
        return f"{count} shards whose hosts are only cut off get not_found"
    return None


run_scenario(
    check_errors,
    __doc__,
    add_options=lambda parser: parser.add_argument("--without-restart", action="store_true"),
)
