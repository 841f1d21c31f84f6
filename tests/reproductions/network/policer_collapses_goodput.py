#!/usr/bin/python3
"""Behind a policer, an overload must keep at least half of the policer's rate as goodput.

A token bucket before the lead passes 8,600 packets a second (100 Mbit/s) with a burst of 86, and
drops the excess without queueing it. `link_mbps` is twice that rate. Gathers of 8 replies of 40 KB
offer 50% and then 150% of the rate. In the control `link_mbps` equals the rate.
"""

import argparse

import support

SERVERS = range(1, 9)
REPLY_SIZE = 40_000
CAPACITY = 100e6 / 8 / len(SERVERS) / REPLY_SIZE  # Gathers a second.
DURATION = 6


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    settings = f"link_mbps = {100 if arguments.control else arguments.link_mbps}"
    with support.run_cluster(arguments.build_directory, 9, settings) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, SERVERS)
        support.set_input_rules(0, "limit rate over 8600/second burst 86 packets drop")
        for load in (0.5, 1.5, 1.5):
            times = support.run_gathers(
                cluster, SERVERS, REPLY_SIZE, 0.2, load * CAPACITY, DURATION
            )
            goodput_share = len(times) / DURATION / CAPACITY
            print(f"load {load}: goodput {goodput_share:.0%}")
    return goodput_share < 0.5, f"goodput at 150% load is {goodput_share:.0%} of the rate"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--link-mbps", type=int, default=200)


support.run_reproduction(check_promise, __doc__, add_arguments)
