#!/usr/bin/python3
"""N4 and N6: a call to a server that only hangs keeps its deadline, and succeeds after the pause.

A stock gRPC server is paused for 12 s, as by a long garbage collection. It gets one call of 900 KB
with a timeout of 40 s. The control sends 1 KB, which fits in the server's socket buffer.
"""

import signal
import threading
import time

import support

PAUSE_SECONDS = 12
TIMEOUT_SECONDS = 40


def check_promise(arguments):
    deployment = support.GrpcDeployment(support.Cluster(arguments, host_count=2))
    deployment.start_server(1)
    deployment.start_shard_bridge(1)
    deployment.start_aggregator_bridge(0)
    deployment.wait_for_shard(1)
    server = deployment.servers[1]
    server.send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, server.send_signal, [signal.SIGCONT]).start()
    request = {"size": 1, "padding": "x" * (1000 if arguments.control else 900_000)}
    start_time = time.monotonic()
    results, update = deployment.run_gather([[1]], request, timeout=TIMEOUT_SECONDS)
    errors = [(result.error.code, result.error.message) for result in results if not result.reply]
    return update.reply_count == 1, (
        f"the gather ended after {time.monotonic() - start_time:.1f} s with "
        f"{update.reply_count} replies and the errors {errors}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
