#!/usr/bin/python3
"""A gather with seconds to spare must recover a lost reply, also if its call has waited for a worker.

The only worker of a fast service blocks for 0.5 s, and a second call arrives meanwhile. The network
drops the shard's datagrams for 0.2 s from the end of the stall. The control drops nothing.
"""

import argparse
import subprocess
import threading
import time
from typing import Any

import support

TIMEOUT_S = 5
STALL_S = 0.5
OUTAGE_S = 0.2


def set_drop_rule(rule: str) -> None:
    chain = f"chain arrivals {{\ntype filter hook prerouting priority -300;\n{rule}\n}}"
    rules = f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    stall_end = threading.Event()

    def handle_request(request: Any) -> bytes:
        if request.payload == b"stall":
            stall_end.wait(TIMEOUT_S)
        return b"reply"

    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.connect(1).serve(support.SERVICE, handle_request)
        client = cluster.connect(0)
        for _ in range(200):
            client.gather(support.SERVICE, [1], timeout=TIMEOUT_S).wait()
        stalled_gather = client.gather(support.SERVICE, [1], b"stall", timeout=TIMEOUT_S)
        time.sleep(STALL_S / 2)
        start_time = time.monotonic()
        waiting_gather = client.gather(support.SERVICE, [1], timeout=TIMEOUT_S)
        time.sleep(STALL_S / 2)
        if not arguments.control:
            set_drop_rule(f"udp dport {support.FIRST_PORT} drop")
        stall_end.set()
        time.sleep(OUTAGE_S)
        set_drop_rule("")
        statuses = [str(gather.wait().status) for gather in (stalled_gather, waiting_gather)]
    return (
        statuses != ["complete", "complete"],
        f"the gathers were {statuses} after {time.monotonic() - start_time:.1f} of {TIMEOUT_S} s",
    )


support.run_reproduction(check_promise, __doc__)
