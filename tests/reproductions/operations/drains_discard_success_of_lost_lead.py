#!/usr/bin/python3
"""O1, S10, B4: drains exit with 0 although their hosts have the only record of a lost lead's success.

A receiver syncs its flow and is stopped. The coflow then completes, and the last Send succeeds. The lead, host 0,
is lost and declared removed. Its three witnesses are drained and removed in turn, each with exit status 0.
The receiver starts again with its disk intact. With --control, three other hosts are drained instead.
"""

import json
import signal
import time

from support import require_condition, run_scenario

HOST_COUNT = 11
LEAD = 0


def check_drains(cluster, options):
    import coflow

    hosts, removed_hosts = list(range(HOST_COUNT)), []

    def remove_host(host, signal_number):
        cluster.stop_host(host, signal_number)
        hosts.remove(host)
        removed_hosts.append(host)
        for other_host in hosts:
            cluster.write_cluster_file(other_host, hosts, f"removed_host_ids = {removed_hosts}")
        for other_host in cluster.processes:
            cluster.reload_host(other_host)
        require_condition(cluster.wait_for_repair(), f"the gauges are not 0 without host {host}")

    cluster.start_hosts(hosts)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    history = json.loads(cluster.run_command(LEAD, "metrics", "--json").stdout)["history"]
    lead_witnesses, (receiver, other_receiver, sender, _) = history["witnesses"], history["spares"]
    other_hosts = sorted(set(hosts) - {LEAD, *lead_witnesses, *history["spares"]})
    flows = [coflow.ExpectedFlow(0, receiver), coflow.ExpectedFlow(1, other_receiver)]
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=5)
    cluster.get_client(LEAD).open(spec, flows)
    cluster.get_client(sender).send(spec, 0, b"payload", receiver)
    time.sleep(1)
    cluster.stop_host(receiver)
    cluster.get_client(sender).send(spec, 1, b"other payload", other_receiver).wait(10)
    print("the lead's status:", cluster.get_client(LEAD).wait(spec).status)

    remove_host(LEAD, signal.SIGKILL)
    for host in other_hosts if options.control else lead_witnesses:
        drained = cluster.run_command(host, "drain", "--timeout", "30s")
        if drained.returncode != 0:
            require_condition(not options.control, f"drain: {drained.stdout}")
            break
        remove_host(host, signal.SIGTERM)
    cluster.start_host(receiver)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the receiver's start")
    time.sleep(10)
    if error := cluster.check_flow(receiver, spec, b"payload"):
        return f"the flow of a complete coflow cannot be read: {error}"
    return None


run_scenario(check_drains, __doc__)
