#!/usr/bin/python3
"""S8 (K2121): Read reports a partial release that no disk has, and a restart undoes it.

Host 0 has 20,000 flows of a complete coflow. It and their sender are cut off from the other hosts
for 10 s, while the job releases every tenth flow, so that Release fails as not durable yet. After
the heal, and once every host is repaired, Read says which of those flows were released. The daemon
is then restarted cleanly, and Read must not return one of them.

--control leaves the partition out.
"""

import subprocess
import time

from support import FIRST_PORT, make_payload, require_condition, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 1
FLOW_COUNT = 20_000
RELEASED_IDS = range(0, FLOW_COUNT, 10)


def isolate_receiver_and_sender() -> None:
    ports = f"{{ {FIRST_PORT + RECEIVER}, {FIRST_PORT + SENDER} }}"
    rules = f"""table inet partition {{ chain input {{ type filter hook input priority 0;
        udp dport {ports} udp sport != {ports} drop;
        udp sport {ports} udp dport != {ports} drop; }}; }}"""
    subprocess.run(["nft", rules], check=True)


def check_release(cluster, options):
    import coflow

    def list_absent_flows() -> set[int]:
        return set(range(FLOW_COUNT)) - set(cluster.get_client(RECEIVER).read(spec).flows)

    def describe_read(flow_id: int) -> str:
        try:
            return f"flows {list(cluster.get_client(RECEIVER).read(spec, [flow_id]).flows)}"
        except coflow.CoflowError as error:
            return f"{type(error).__name__}: {error}"

    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    receiver, sender = cluster.get_client(RECEIVER), cluster.get_client(SENDER)
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(FLOW_COUNT)]
    spec = receiver.create_spec(1, flows, timeout=60)
    receiver.open(spec, flows)
    for send in [sender.send(spec, f.id, make_payload(1, f.id, 100), RECEIVER) for f in flows]:
        send.wait(70)
    cluster.require_repair()

    if not options.control:
        isolate_receiver_and_sender()
    try:
        receiver.release(spec, RELEASED_IDS)
        require_condition(options.control, "Release has succeeded during the partition")
    except coflow.UnavailableError as error:
        print(f"Release: {error}")
    if not options.control:
        subprocess.run(["nft", "delete table inet partition"], check=True)
    cluster.require_repair()
    time.sleep(5)

    reported_ids = list_absent_flows()
    results = {flow_id: describe_read(flow_id) for flow_id in sorted(reported_ids)[::100]}
    print(f"Read omits {len(reported_ids)} flows as released")
    require_condition(cluster.stop_host(RECEIVER) == 0, "the stop was not clean")
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    returned_ids = reported_ids - list_absent_flows()
    for flow_id in sorted(returned_ids & set(results))[:1]:
        print(f"Before the restart: {results[flow_id]}\nAfter it: {describe_read(flow_id)}")
    if returned_ids:
        return f"Read returns {len(returned_ids)} flows that it has reported as released"
    return None


run_scenario(check_release, __doc__)
