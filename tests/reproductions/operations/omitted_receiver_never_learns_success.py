#!/usr/bin/python3
"""S15, B4: a reload that omits a stopped receiver for 6 s makes the lead forget a success.

Host 1 syncs its flow and is stopped. The coflow then completes, and the last Send succeeds. The lead
reloads a cluster file without host 1, and the correct file 6 s later. Host 1 starts again after
retry_period, with its disk intact. With --control, both reloads have the correct file.
"""

import time

from support import require_condition, run_scenario

HOSTS = range(5)
LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3


def check_omitted_receiver(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    flows = [coflow.ExpectedFlow(0, RECEIVER), coflow.ExpectedFlow(1, OTHER_RECEIVER)]
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=5)
    cluster.get_client(LEAD).open(spec, flows)
    cluster.get_client(SENDER).send(spec, 0, b"payload", RECEIVER)
    time.sleep(1)
    cluster.stop_host(RECEIVER)
    cluster.get_client(SENDER).send(spec, 1, b"other payload", OTHER_RECEIVER).wait(10)
    print("the lead's status:", cluster.get_client(LEAD).wait(spec).status)

    cluster.reload_host(LEAD, [host for host in HOSTS if options.control or host != RECEIVER])
    time.sleep(6)
    cluster.reload_host(LEAD, HOSTS)
    time.sleep(65)
    cluster.start_host(RECEIVER)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    time.sleep(3)
    if error := cluster.check_flow(RECEIVER, spec, b"payload"):
        return f"the flow of a complete coflow cannot be read: {error}"
    return None


run_scenario(check_omitted_receiver, __doc__)
