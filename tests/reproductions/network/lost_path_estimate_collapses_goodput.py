#!/usr/bin/python3
"""After a link is throttled, an overload must keep a share of the remaining rate as goodput.

`link_mbps` is 1,000, and gathers of 8 replies of 40 KB offer 150 Mbit/s. After 3 s the lead's switch
port falls to 100 Mbit/s, with a FIFO queue of 128 KiB. Every 15 s, another program sends 45 Mbit/s
through it for 2 s. Goodput must be 20% of the rate 7 to 12 s after that. In the control `link_mbps`
is 100.
"""

import argparse

import support

SERVERS = range(1, 9)
REPLY_SIZE = 40_000
CAPACITY = 100e6 / 8 / len(SERVERS) / REPLY_SIZE  # Gathers a second.
THROTTLE_TIME = 3
WINDOW_ENDS = (22, 37, 52, 67)
WINDOW_DURATION = 5
CROSS_TRAFFIC_SOURCE = f"""
import socket, time
print("ready", flush=True)
sender, start_time = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
for offset in range(8, {WINDOW_ENDS[-1]}, 15):
    for index in range(8000):
        time.sleep(max(0, start_time + offset + index / 4000 - time.monotonic()))
        sender.sendto(bytes(1400), ("{support.get_address(0)}", {support.PORT + 1}))
"""


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    settings = f"link_mbps = {100 if arguments.control else 1000}"
    with support.run_cluster(arguments.build_directory, 9, settings) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, SERVERS)
        support.start_python_process(cluster, 1, CROSS_TRAFFIC_SOURCE)
        rate, duration = 1.5 * CAPACITY, WINDOW_ENDS[-1] - THROTTLE_TIME
        support.run_gathers(cluster, SERVERS, REPLY_SIZE, 0.2, rate, THROTTLE_TIME)
        support.run_command(
            "tc qdisc add dev to-host0 root tbf rate 104mbit burst 3000 limit 131072"
        )
        times = support.run_gathers(cluster, SERVERS, REPLY_SIZE, 0.2, rate, duration)
    counts = [
        sum(end - WINDOW_DURATION <= THROTTLE_TIME + time < end for time in times)
        for end in WINDOW_ENDS
    ]
    goodput_share = min(counts) / WINDOW_DURATION / CAPACITY
    return goodput_share < 0.2, f"goodput is {goodput_share:.0%} of the rate in the worst window"


support.run_reproduction(check_promise, __doc__)
