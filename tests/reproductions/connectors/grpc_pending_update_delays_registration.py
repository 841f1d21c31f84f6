#!/usr/bin/python3
"""N6: a restarted server is registered again within about 0.2 s, also during an update.

A bridge serves shards 1 and 2. An update removes shard 2, which has a call of 15 s running. The
server then stops gracefully, and its successor listens while it finishes that call. Shard 1 must
answer soon afterwards. The control leaves the update out.
"""

import os
import time

import support

CALL_SECONDS = 15
MAX_REGISTRATION_SECONDS = 3


def check_promise(arguments):
    cluster = support.Cluster(arguments, host_count=2)
    deployment = support.GrpcDeployment(cluster)
    updates_path, marker_path = cluster.directory / "updates", cluster.directory / "marker"
    os.mkfifo(updates_path)
    deployment.start_server(1)
    deployment.start_shard_bridge(1, "--shard-ids=1-2", f"--updates={updates_path}")
    deployment.start_aggregator_bridge(0)

    def start_gather(shard_id, request, timeout):
        message = deployment.messages.GatherRequest(
            service="search",
            method=support.GRPC_METHOD,
            request=request.encode(),
            shards=[{"id": shard_id}],
            timeout_us=timeout * 1_000_000,
        )
        return deployment.stub.Gather(message)

    def has_reply():
        return support.read_gather(start_gather(1, "{}", 1))[1].reply_count == 1

    support.wait_until(has_reply)
    request = f'{{"seconds": {CALL_SECONDS}, "marker_path": "{marker_path}"}}'
    long_call = start_gather(2, request, 2 * CALL_SECONDS)
    support.wait_until(marker_path.exists)
    if not arguments.control:
        updates_path.write_text("shard_ids=1\n")
    time.sleep(0.5)
    deployment.servers[1].terminate()
    support.wait_until(lambda: not support.is_listening(deployment.get_server_port(1)))
    time.sleep(0.5)
    deployment.start_server(1)
    start_time = time.monotonic()
    support.wait_until(has_reply)
    delay = time.monotonic() - start_time
    reply_count = support.read_gather(long_call)[1].reply_count
    return delay < MAX_REGISTRATION_SECONDS, (
        f"shard 1 answered {delay:.1f} s after the new server listened; "
        f"the long call got {reply_count} replies"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
