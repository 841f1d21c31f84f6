#!/usr/bin/python3
"""S9, R3: after a miss, the storage is freed once each flow is released by its id.

The receiver restarts between the releases of a missing flow and a stored one. --control does not restart.
"""

import time

from support import Cluster, Context, run_scenario, wait_until


def check_release(context: Context, replaces_disk: bool = False) -> list[str]:
    cluster = Cluster(context, 4)
    cluster.start_hosts()
    lead = cluster.connect_client(1)
    flows = [context.coflow.ExpectedFlow(flow_id, 0) for flow_id in range(2)]
    spec = lead.create_spec(1, flows, timeout=3600)
    lead.open(spec, flows)
    lead.send(spec, 0, b"payload", 0)
    time.sleep(1)
    lead.cancel(spec)
    cluster.connect_client(0).release(spec, [1])
    if not context.arguments.control:
        (cluster.replace_disk if replaces_disk else cluster.restart_host)(0)
    cluster.connect_client(0).release(spec, [0])
    if wait_until(lambda: cluster.get_metrics(0)["stored_bytes"] == 0, 15):
        return []
    return ["both flows are released, but stored_bytes is not 0"]


if __name__ == "__main__":
    run_scenario(check_release, __doc__)
