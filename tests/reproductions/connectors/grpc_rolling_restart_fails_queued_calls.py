#!/usr/bin/python3
"""N6, O10: graceful restarts of two replicas' gRPC servers, one at a time, fail queued calls.

The server of host 1 stops, and its bridge fails the queued calls with UNAVAILABLE before it
unregisters. They wait at host 2. Host 1 serves again, and the server of host 2 stops. The lead asks
host 1 once more, which repeats its retained error. The control restarts only host 2's server.
"""

import time

import support

SHARDS = [[1, 2], [2, 1]] * 200
HANDLER_SECONDS = 0.02


def restart_server(deployment, host):
    deployment.servers[host].terminate()
    deployment.servers[host].wait(70)
    deployment.start_server(host)
    deployment.wait_for_shard(host)


def check_promise(arguments):
    deployment = support.GrpcDeployment(support.Cluster(arguments))
    for host in (1, 2):
        deployment.start_server(host)
        deployment.start_shard_bridge(host, concurrency=1)
    deployment.start_aggregator_bridge(0)
    for host in (1, 2):
        deployment.wait_for_shard(host)
    for _ in range(3):
        stream = deployment.start_gather(SHARDS, {"seconds": HANDLER_SECONDS}, timeout=40)
        time.sleep(0.5)
        if not arguments.control:
            restart_server(deployment, 1)
        time.sleep(1)
        restart_server(deployment, 2)
        results, update = support.read_gather(stream)
        errors = [result for result in results if result.HasField("error")]
        if update.status != update.STATUS_COMPLETE:
            return False, f"{len(errors)} of {len(SHARDS)} shards failed, such as {errors[:1]}"
    return True, "every gather is complete"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
