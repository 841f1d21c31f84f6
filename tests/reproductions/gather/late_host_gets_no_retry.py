#!/usr/bin/python3
"""A gather with a second to spare must repeat a lost request, also to a host that was late before.

One of four shards is paused twice for 1 s, and answers late. It is then healthy, and the network drops
its datagrams during the first 0.1 s of a gather with a timeout of 1.5 s. The control pauses nothing.
"""

import argparse
import signal
import subprocess
import time

import support

SHARDS = [1, 2, 3, 4]
LATE_HOST = 1
PAUSE_S = 1
OUTAGE_S = 0.1
TIMEOUT_S = 1.5


def set_drop_rule(rule: str) -> None:
    chain = f"chain arrivals {{\ntype filter hook prerouting priority -300;\n{rule}\n}}"
    rules = f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, 1 + len(SHARDS)) as cluster:
        for host in SHARDS:
            cluster.connect(host).serve(support.SERVICE, lambda request: b"reply")
        client = cluster.connect(0)
        for _ in range(200):
            client.gather(support.SERVICE, SHARDS, timeout=5).wait()
        for _ in range(0 if arguments.control else 2):
            cluster.daemons[LATE_HOST].send_signal(signal.SIGSTOP)
            gather = client.gather(support.SERVICE, SHARDS, timeout=5)
            time.sleep(PAUSE_S)
            cluster.daemons[LATE_HOST].send_signal(signal.SIGCONT)
            gather.wait()
        set_drop_rule(f"udp dport {support.FIRST_PORT + LATE_HOST} drop")
        start_time = time.monotonic()
        gather = client.gather(support.SERVICE, SHARDS, timeout=TIMEOUT_S)
        time.sleep(OUTAGE_S)
        set_drop_rule("")
        status = gather.wait().status
        duration = time.monotonic() - start_time
    return status != "complete", f"the gather was {status} after {duration:.2f} of {TIMEOUT_S} s"


support.run_reproduction(check_promise, __doc__)
