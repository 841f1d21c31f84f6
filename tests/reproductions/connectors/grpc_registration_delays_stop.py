#!/usr/bin/python3
"""N7: a shard's bridge without running calls must exit on SIGTERM while its daemon is down.

The server starts while the daemon is down, so the bridge tries to register the service. In the
control, the server does not start.
"""

import time

import support

MAX_STOP_SECONDS = 10


def check_promise(arguments):
    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    deployment.start_server(1)
    deployment.start_shard_bridge(1)
    deployment.start_aggregator_bridge(0)
    deployment.wait_for_shard(1)
    for process in deployment.servers[1], cluster.daemons[1]:
        process.kill()
        process.wait()
    support.wait_until(lambda: "backend_unreachable" in cluster.read_log("bridge1"))
    if not arguments.control:
        deployment.start_server(1)
    time.sleep(1)
    start_time = time.monotonic()
    deployment.bridges[1].terminate()
    deployment.bridges[1].wait(60)
    seconds = time.monotonic() - start_time
    return seconds < MAX_STOP_SECONDS, f"the idle bridge exited {seconds:.1f} s after SIGTERM"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
