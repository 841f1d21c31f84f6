#!/usr/bin/python3
"""O20: `doctor --cluster FILE` must notice that FILE differs from what the daemon has loaded.

One host's file gets another address of a peer, a new removed_host_ids, another mtu or another key, without
a reload. With --control, it gets another host instead, which `doctor` reports.
"""

import json

from support import require_condition, run_scenario

HOSTS = range(3)
CHECKS = ("cluster_file", "peers", "settings", "keys")


def is_file_accepted(cluster):
    path = cluster.get_path(0, "cluster.toml")
    report = json.loads(cluster.run_command(0, "doctor", "--json", "--cluster", path).stdout)
    return all(item["severity"] == "ok" for item in report["findings"] if item["check"] in CHECKS)


def check_doctor(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair() and is_file_accepted(cluster), "unhealthy cluster")
    accepted_changes = []
    for change in ["host"] if options.control else ["address", "removed_host_ids", "mtu", "key"]:
        cluster.ports = {1: 28000} if change == "address" else {}
        settings = {"removed_host_ids": "removed_host_ids = [7]", "mtu": "mtu = 9000"}
        cluster.write_cluster_file(0, range(4) if change == "host" else HOSTS, settings.get(change))
        if change == "key":
            cluster.run_key_command("add", path=cluster.get_path(0, "cluster.key"))
        if is_file_accepted(cluster):
            accepted_changes.append(change)
    return f"doctor says ok with unloaded changes: {accepted_changes}" if accepted_changes else None


run_scenario(check_doctor, __doc__)
