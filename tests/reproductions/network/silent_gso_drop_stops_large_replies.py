#!/usr/bin/python3
"""Replies and flows must arrive if the sender's device silently drops segmented sends.

Each veth passes a send with UDP_SEGMENT as one large packet, and a rule on the path drops such
packets; `sendmmsg` succeeds and single datagrams of 1,500 bytes pass. Host 1 sends replies, and host
2 a stored flow. In the control the kernel segments the sends before the device.
"""

import argparse
import random

import support

GATHER_COUNT = 20


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    max_segment_count = 1 if arguments.control else 64
    with support.run_cluster(arguments.build_directory, 3, "", max_segment_count) as cluster:
        cluster.start_daemons()
        support.set_input_rules(0, "meta length > 1500 drop")
        support.start_servers(cluster, range(1, 2))
        complete_count = sum(
            len(support.run_gathers(cluster, range(1, 2), 100_000, 1, 1, 1e-9))
            for _ in range(GATHER_COUNT)
        )
        message = f"{complete_count} of {GATHER_COUNT} gathers completed"
        if complete_count < GATHER_COUNT - 1:
            return True, message
        flows = [(0, 2, 0, random.randbytes(20 << 20))]
        is_stored = cluster.verify_coflow(cluster.store_coflow(0, flows), flows)
    return not is_stored, f"{message}, and the stored flow is {'whole' if is_stored else 'wrong'}"


support.run_reproduction(check_promise, __doc__)
