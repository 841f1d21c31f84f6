#!/usr/bin/python3
"""N6, O10: a graceful restart of a shard's gRPC server must fail no query if it has a replica.

Each shard has two replicas, whose stock Python servers restart alternately with `server.stop(60)`.
gRPC resets a call that arrives as its server stops, which the bridge sees as CANCELLED. The control
ends the servers with SIGKILL.
"""

import collections
import signal
import threading
import time

import support

MAX_RESTART_COUNT = 70
CLIENT_THREAD_COUNT = 4
SHARDS = [[1, 2], [2, 1]] * 4


def check_promise(arguments):
    deployment = support.GrpcDeployment(support.Cluster(arguments))
    for host in (1, 2):
        deployment.start_server(host)
        deployment.start_shard_bridge(host)
    deployment.start_aggregator_bridge(0)
    for host in (1, 2):
        deployment.wait_for_shard(host)
    stopped, updates, errors = threading.Event(), [], []

    def run_queries():
        while not stopped.is_set():
            results, update = deployment.run_gather(SHARDS)
            updates.append(update)
            errors.extend(result.error for result in results if result.HasField("error"))

    threads = [threading.Thread(target=run_queries) for _ in range(CLIENT_THREAD_COUNT)]
    for thread in threads:
        thread.start()
    restart_count = 0
    while restart_count < MAX_RESTART_COUNT and not errors:
        host = 1 + restart_count % 2
        deployment.servers[host].send_signal(
            signal.SIGKILL if arguments.control else signal.SIGTERM
        )
        deployment.servers[host].wait(70)
        deployment.start_server(host)
        deployment.wait_for_shard(host)
        time.sleep(0.8)
        restart_count += 1
    stopped.set()
    for thread in threads:
        thread.join()
    missed_count = sum(update.status != update.STATUS_COMPLETE for update in updates)
    error_counts = dict(collections.Counter((error.code, error.message) for error in errors))
    return not errors, (
        f"{missed_count} of {len(updates)} queries missed during {restart_count} restarts; "
        f"shard errors: {error_counts}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
