#!/usr/bin/python3
"""N1, N5: a shard's result is the server's response to its own call.

One gather has 8,000 bytes of metadata, which is within coflow's limit and above that of a stock
gRPC server. Another caller's running gather then fails on both replicas with that call's error.
The control has 4,000 bytes.
"""

import support


def check_promise(arguments):
    deployment = support.GrpcDeployment(support.Cluster(arguments))
    deployment.start_aggregator_bridge(0)
    for host in (1, 2):
        deployment.start_server(host)
        deployment.start_shard_bridge(host)
        deployment.wait_for_shard(host)
    streams = []
    for index, replicas in enumerate([[1], [2], [1, 2], [2, 1]]):
        marker_path = arguments.directory / f"started{index}"
        request = {"seconds": 2, "marker_path": str(marker_path)}
        streams.append(deployment.start_gather([replicas], request, timeout=20))
        support.wait_until(marker_path.exists)
    metadata = [("authorization", "x" * (4_000 if arguments.control else 8_000))]
    deployment.run_gather([[1, 2]], stub=deployment.create_stub(), metadata=metadata)
    outcomes = list(map(support.read_gather, streams))
    errors = [
        [result.error.message for result in results]
        for results, update in outcomes
        if update.status != update.STATUS_COMPLETE
    ]
    return not errors, f"{len(errors)} of {len(outcomes)} gathers without metadata failed: {errors}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
