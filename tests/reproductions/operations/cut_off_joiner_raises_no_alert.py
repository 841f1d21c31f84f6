#!/usr/bin/python3
"""O20, O22 (K2120): a joiner that is cut off raises no alert, and passes `coflow doctor`.

Three listed hosts and two joiners run, and both joiners serve shard 0. A firewall drops the UDP
datagrams of one joiner, whose metrics address stays reachable. CoflowPeersUnreachable needs
coflow_unreachable_peers above 0 on some host for 5 minutes, but after 45 s it is 0 on every host.
`coflow doctor` on the joiner exits with 0, although the joiner reaches no other host.

--control cuts off a listed host instead.
"""

import subprocess
import time

from shard_support import serve_index, start_daemons, start_joiner
from support import FIRST_PORT, run_scenario

LISTED_HOSTS, JOINERS = range(3), (10, 11)
OUTAGE_S = 45


def check_diagnosis(cluster, options):
    start_daemons(cluster, LISTED_HOSTS)
    for host in JOINERS:
        start_joiner(cluster, host)
        serve_index(cluster, host, "search", "v1", shard_ids=[0])
    cluster.get_client(0).gather("search", shard_ids=[0], timeout=5).wait()

    host = LISTED_HOSTS[-1] if options.control else JOINERS[-1]
    rules = f"""table inet partition {{ chain input {{ type filter hook input priority 0;
        udp dport {FIRST_PORT + host} drop; udp sport {FIRST_PORT + host} drop; }}; }}"""
    subprocess.run(["nft", rules], check=True)
    time.sleep(OUTAGE_S)

    gauges = cluster.get_nonzero_gauges(["unreachable_peers"])
    doctor = cluster.run_command(host, "doctor")
    print(f"Gauges above 0: {gauges}")
    print(*[line for line in doctor.stdout.splitlines() if " peers " in line], sep="\n")
    problems = []
    if not gauges:
        problems.append("unreachable_peers is 0 on every host")
    if doctor.returncode == 0:
        problems.append("doctor exits with 0 on the host that is cut off")
    return ", and ".join(problems) or None


run_scenario(check_diagnosis, __doc__)
