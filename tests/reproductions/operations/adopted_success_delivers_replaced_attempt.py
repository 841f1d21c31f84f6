#!/usr/bin/python3
"""K917: a restored lead adopts a success, and delivers an attempt that the success had replaced.

Host 0 leads and receives. It and its witnesses return to backups from before it lost its disk and
stored a second attempt. With --control, only host 0 does.
"""

import shutil
import signal
import time

from support import make_payload, require_condition, run_scenario

HOSTS = range(6)
LEAD, OTHER_RECEIVER, FIRST_SENDER = 0, 4, 5
RESTORED_HOSTS = range(4)


def check_attempt(cluster, options) -> str | None:
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    flows = [coflow.ExpectedFlow(0, LEAD), coflow.ExpectedFlow(1, OTHER_RECEIVER)]
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=300)
    cluster.get_client(LEAD).open(spec, flows)
    replaced_payload = make_payload(spec.id, 0, 50_000)
    cluster.get_client(FIRST_SENDER).send(spec, 0, replaced_payload, LEAD)
    time.sleep(3)
    cluster.stop_host(FIRST_SENDER, signal.SIGKILL)
    for host in RESTORED_HOSTS:
        cluster.stop_host(host)
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))
    cluster.erase_data_directory(LEAD)
    for host in reversed(RESTORED_HOSTS):
        cluster.start_host(host)
    client = cluster.get_client(OTHER_RECEIVER)
    for send in [client.send(spec, flow.id, b"accepted", flow.receiver) for flow in flows]:
        send.wait(30)
    time.sleep(3)
    hosts = [LEAD] if options.control else RESTORED_HOSTS
    for host in hosts:
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
        cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    for host in hosts:
        cluster.start_host(host)
    time.sleep(3)
    if cluster.read_flow(LEAD, spec, replaced_payload, allow_unknown_status=False) is None:
        return "the replaced attempt is delivered as complete"
    return None


run_scenario(check_attempt, __doc__)
