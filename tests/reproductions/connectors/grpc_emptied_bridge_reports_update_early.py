#!/usr/bin/python3
"""N11, S3: a shard that moves as docs/shards.md says must stay served.

The bridge of host 1 gives up its shards, and its server restarts to load shard 40. It then gets
`shard_ids=40` while its daemon is paused for 1 s. Once it has logged `updated`, the bridge of host 2
gives up shard 40, and host 0 gathers from that shard. In the control the server does not restart.
"""

import os
import signal
import threading
import time

import support

PAUSE_SECONDS = 1


def check_promise(arguments):
    import coflow

    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)

    def wait_for_event(host, event, count):
        def has_event():
            return cluster.read_log(f"bridge{host}").count(f"event={event} ") >= count

        support.wait_until(has_event, 30, f"bridge {host} logs {event}")

    def update_shards(host, shard_ids):
        count = cluster.read_log(f"bridge{host}").count("event=updated ")
        (arguments.directory / f"updates{host}").write_text(f"shard_ids={shard_ids}\n")
        wait_for_event(host, "updated", count + 1)

    for host, shard_id in (1, 41), (2, 40):
        pipe_path = arguments.directory / f"updates{host}"
        os.mkfifo(pipe_path)
        deployment.start_server(host)
        flags = f"--shard-ids={shard_id}", f"--updates={pipe_path}"
        deployment.start_shard_bridge(host, *flags, f"--method={support.GRPC_METHOD}")
        wait_for_event(host, "serving", 1)
    caller = coflow.Client(cluster.get_socket_path(0))
    update_shards(1, "")
    if not arguments.control:
        deployment.servers[1].terminate()
        deployment.servers[1].wait()
        wait_for_event(1, "backend_unreachable", 1)
        deployment.start_server(1)
    time.sleep(1)  # The bridge connects to its server within 0.2 s.

    cluster.daemons[1].send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, cluster.daemons[1].send_signal, [signal.SIGCONT]).start()
    start_time = time.monotonic()
    update_shards(1, 40)
    update_seconds = time.monotonic() - start_time
    (arguments.directory / "updates2").write_text("shard_ids=\n")
    errors = []
    while time.monotonic() < start_time + PAUSE_SECONDS + 2:
        replies = caller.gather("search", request=b"{}", shard_ids=[40], timeout=5)
        errors += [reply.error for reply in replies if reply.error]
        time.sleep(0.05)
    return not errors, (
        f"the bridge logged `updated` after {update_seconds:.2f} s, and {len(errors)} gathers "
        f"failed: {errors[:1]}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
