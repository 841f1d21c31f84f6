#!/usr/bin/python3
"""Y4: Python's `close` can return while the embedded node still runs, so its restart fails.

The job starts a node, asks it one question and closes it, repeatedly. The thread that started the
node can still hold the client; it then stops the node in the background, after `close` has returned.
The job has one CPU, as in a small container. The control waits 50 ms before `close`.
"""

import os
import signal
import time

import support

START_COUNT = 200


def run_scenario(cluster, is_control):
    import coflow

    cluster.stop_host(2, signal.SIGTERM)
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    errors = []
    for _ in range(START_COUNT):
        try:
            with coflow.Client.start_embedded(cluster.cluster_file, "host2") as client:
                support.require(client.host_id == 2, "the node is not host 2")
                if is_control:
                    time.sleep(0.05)
        except coflow.CoflowError as error:
            errors.append(error)
            time.sleep(0.05)
    support.require(len(errors) < START_COUNT, "no node started")
    return [f"{len(errors)} of {START_COUNT} starts failed: {errors[0]}"] if errors else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
