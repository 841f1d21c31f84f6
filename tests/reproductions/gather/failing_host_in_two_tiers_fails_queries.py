#!/usr/bin/python3
"""A tree of gathers must complete while each of its shards has a replica that answers.

Six hosts in three zones serve both tiers. Every call in one zone fails with `unavailable`. In the
control only its calls of the lower tier fail.
"""

import argparse
import json
import time

import load_support as support

MIDDLE_SOURCE = """
import json, os, signal, sys
import coflow

host = int(os.path.basename(sys.argv[1]).removesuffix(".sock"))
client = coflow.Client(sys.argv[1])

def handle_request(request):
    options = json.loads(request.payload)
    if host in options["failing_middle_hosts"]:
        raise coflow.UnavailableError("injected error")
    gather = client.gather("search", options["shards"], request.payload, parent=request)
    if gather.wait().status != "complete":
        raise coflow.UnavailableError("the nested gather missed")
    return b""

client.serve("middle", handle_request, thread_count=16)
print("ready", flush=True)
signal.pause()
"""
FAILING_HOSTS = [1, 2]
QUERY_COUNT = 60


def check_promise(arguments: argparse.Namespace) -> tuple[bool, str]:
    shards = support.make_zone_shards(4, zone_size=2)
    options = {
        "id": 0,
        "shards": shards,
        "hosts": {host: {"error": "UnavailableError"} for host in FAILING_HOSTS},
        "failing_middle_hosts": [] if arguments.control else FAILING_HOSTS,
    }
    request = json.dumps(options).encode() + b"\n"
    with support.Cluster(arguments.build_directory, range(7)) as cluster:
        cluster.start_daemons()
        support.start_servers(cluster, range(1, 7))
        for host in range(1, 7):
            support.start_server(cluster, [host], MIDDLE_SOURCE)
        complete_count = 0
        for _ in range(QUERY_COUNT):
            time.sleep(0.2)
            gather = cluster.get_client(0).gather("middle", shards, request, timeout=3)
            complete_count += gather.wait().status == "complete"
    return complete_count < QUERY_COUNT, f"{complete_count} of {QUERY_COUNT} queries completed"


support.run_reproduction(check_promise, __doc__)
