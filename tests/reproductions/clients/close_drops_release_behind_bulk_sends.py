#!/usr/bin/python3
"""K1563: close drops a lazy release that follows many small bulk Sends of a client with queries.

The job starts 2,000 empty Sends, and its cleanup then calls release_lazily for an earlier coflow and
close. Those requests fit in the socket. The control has run no gather.
"""

import contextlib
import time

from support import run_reproduction

ROUND_COUNT = 10
SEND_COUNT = 2000


def run_scenario(cluster, is_control):
    import coflow

    unreleased_count = 0
    for round_index in range(ROUND_COUNT):
        with cluster.connect_client(0) as client:
            spec = client.create_spec(2 * round_index, [0], timeout=30)
            client.open(spec, [0])
            client.send(spec, 0, b"payload").wait()
            flow_ids = list(range(SEND_COUNT))
            shuffle = client.create_spec(2 * round_index + 1, flow_ids, timeout=600)
            client.open(shuffle, flow_ids)
            if not is_control:
                client.gather("absent", [0], timeout=1).wait()
            for flow_id in flow_ids:
                client.send(shuffle, flow_id, b"")
            client.release_lazily(spec)
        time.sleep(1)
        with cluster.connect_client(0) as observer, contextlib.suppress(coflow.NotFoundError):
            unreleased_count += len(observer.read(spec).flows)
    if unreleased_count == 0:
        return []
    return [f"{unreleased_count} of {ROUND_COUNT} coflows were not released"]


run_reproduction(run_scenario, __doc__)
