#!/usr/bin/python3
"""docs/cli.md: `release --only` reports the release of a flow that another host has received.

Host 1 receives flow 0, and host 2 flow 1. `coflow release SPEC --only 1` on host 1 prints
"released flows 1" and exits with 0 instead of 7. The flow stays readable on host 2, and keeps its
quota. With --control, the command runs on host 2.
"""

from support import require_condition, run_scenario

HOSTS = range(4)
LEAD = 0
RECEIVERS = {0: 1, 1: 2}  # By flow id.
RELEASED_FLOW_ID = 1


def check_release(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    client = cluster.get_client(LEAD)
    flows = [coflow.ExpectedFlow(flow_id, host, LEAD) for flow_id, host in RECEIVERS.items()]
    spec = client.create_spec(1, flows, timeout=30)
    client.open(spec, flows)
    for send in [client.send(spec, flow_id, b"data", host) for flow_id, host in RECEIVERS.items()]:
        send.wait(40)

    host = RECEIVERS[RELEASED_FLOW_ID if options.control else 0]
    result = cluster.run_command(host, "release", spec.id, "--only", RELEASED_FLOW_ID)
    try:
        cluster.get_client(RECEIVERS[RELEASED_FLOW_ID]).read(spec, [RELEASED_FLOW_ID])
    except coflow.NotFoundError:
        return None
    if result.returncode == 0:
        return f"{result.stdout.strip()!r} with exit status 0, but the flow is still readable"
    return None


run_scenario(check_release, __doc__)
