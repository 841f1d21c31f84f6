#!/usr/bin/python3
"""R2: a local flow whose second copy fits no host's quota misses, and is not refused.

With storage_quota_bytes at 64 MiB, hosts 1 and 2 each hold 30 MiB of second copies. Host 0 sends
30 MiB to itself. The Send neither succeeds nor fails with resource_exhausted. With --control, it
sends 10 MiB.
"""

import subprocess

from support import MIB, Cluster, generate_payload, run_scenario


def check_local_flow(context, has_dead_host=False):
    coflow = context.coflow
    cluster = Cluster(context, 3 + has_dead_host, [f"storage_quota_bytes = {64 * MIB}"])
    cluster.start_hosts()
    payload = generate_payload(0, 30 * MIB)
    cluster.store_flows(1, 2, [payload])
    cluster.store_flows(2, 1, [payload])
    if has_dead_host:
        cluster.kill_host(3)
    client = cluster.connect_client(0)
    flows = [coflow.ExpectedFlow(0, 0)]
    spec = client.create_spec(100, flows, timeout=20)
    client.open(spec, flows)
    if context.arguments.control:
        payload = payload[: 10 * MIB]
    try:
        client.send(spec, 0, payload, 0).wait(40)
    except coflow.ResourceExhaustedError:
        pass
    except coflow.MissedError as error:
        subprocess.run([cluster.cli_path, "explain", str(spec), "-s", cluster.get_socket_path(0)])
        return [f"the Send waited for the whole timeout on an idle cluster: {error}"]
    return []


if __name__ == "__main__":
    run_scenario(check_local_flow, __doc__)
