#!/usr/bin/python3
"""An upgraded lead must repair the lost replies of 0.6.0 shards, as a lead of 0.6.0 does.

Six hosts of 0.6.0 serve 60 shards without replicas, and 5% of the datagrams to the lead are lost.
In the control the shards run this release too.
"""

import argparse
import os

import load_support as support

SHARD_HOSTS = range(1, 7)


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemon(0)
        if not arguments.control:
            cluster.build_directory = os.path.abspath(arguments.latest_build_directory)
        for host in SHARD_HOSTS:
            cluster.start_daemon(host)
        support.start_servers(cluster, SHARD_HOSTS)
        load = support.Load(cluster, [[host] for host in SHARD_HOSTS] * 10, 0.6)
        load.run(duration=1, rate=8)
        lead_port = cluster.addresses[0].split(":")[1]
        rule = f"udp dport {lead_port} numgen random mod 20 0 drop"
        chain = f"chain arrivals {{\ntype filter hook input priority 0;\n{rule}\n}}"
        support.run_command("nft -f -", input_text=f"table ip faults {{\n{chain}\n}}\n")
        outcomes = load.run(duration=10, rate=8)
    complete_count = support.count_complete(outcomes)
    message = f"{complete_count} of {len(outcomes)} gathers completed"
    return complete_count < len(outcomes) - 1, message


support.run_reproduction(
    check_promise,
    __doc__,
    lambda parser: parser.add_argument(
        "--latest-build-directory", default="build-release-0.6.0/build"
    ),
)
