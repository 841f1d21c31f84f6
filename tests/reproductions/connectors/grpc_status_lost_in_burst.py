#!/usr/bin/python3
"""N5: a server's status arrives with its message and details, unless the deadline passes first.

The 2,000 calls of a gather with a timeout of 40 s fail with 300 bytes of details. The aggregator's
bridge is paused for 4 s after the first call has started. The control has no pause.
"""

import signal
import time

import support

DETAILS = b"d" * 300
SHARD_COUNT = 2000
PAUSE_SECONDS = 4


def check_promise(arguments):
    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    deployment.start_aggregator_bridge(0)
    deployment.start_server(1)
    deployment.start_shard_bridge(1)
    deployment.wait_for_shard(1)
    marker_path = cluster.directory / "marker"
    request = {"marker_path": str(marker_path), "code": 3, "details": DETAILS.hex()}
    stream = deployment.start_gather([[1]] * SHARD_COUNT, request, timeout=40)
    support.wait_until(marker_path.exists, 10)
    if not arguments.control:
        deployment.bridges[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        deployment.bridges[0].send_signal(signal.SIGCONT)
    results, _ = support.read_gather(stream)
    if [result.error.code for result in results] != [request["code"]] * SHARD_COUNT:
        raise RuntimeError("a shard lacks the server's status code")
    lost_count = sum(result.error.details != DETAILS for result in results)
    return lost_count == 0, f"{lost_count} of {SHARD_COUNT} statuses lost their details"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
