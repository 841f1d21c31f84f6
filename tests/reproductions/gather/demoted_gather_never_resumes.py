#!/usr/bin/python3
"""Q4, G5: a gather that is demoted during a burst is never served again, although the port is idle.

A caller starts 2,000 gathers at once. In every second one a shard fails, which demotes it. The burst
ends within about 2 s, but some demoted gathers never fetch the replies of their healthy shards, and
wait for their deadline of 15 s. Every setting is the default. The control starts the same gathers 50
at a time.
"""

import time

import support

GATHER_COUNT = 2000
TIMEOUT = 15
HEALTHY_HOSTS = [1, 2, 3, 4]


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 5) as cluster:
        for host in HEALTHY_HOSTS:
            cluster.start_server(host, thread_count=16)
        client = cluster.connect(0)
        request = support.make_request(size=50_000)
        gathers = {}
        for coflow_id in range(1, GATHER_COUNT + 1):
            # Host 0 does not have the service.
            shards = [0] * (coflow_id % 2) + HEALTHY_HOSTS
            gathers[coflow_id] = client.gather(
                support.SERVICE, shards, request, timeout=TIMEOUT, coflow_id=coflow_id
            )
            if arguments.control and coflow_id % 50 == 0:
                for batch_id in range(coflow_id - 49, coflow_id + 1):
                    gathers[batch_id].wait()
        for _ in range(2):
            time.sleep(4)
            node = cluster.get_metrics(0)["node"]
            print({key: node[key] for key in ("running_gathers", "payload_bytes_received")})
        late_ids = [key for key, value in gathers.items() if value.wait().miss_reason == "deadline"]
        if late_ids:
            print(cluster.run_cli("explain", "-s", cluster.get_socket_path(0), str(late_ids[0])))
        return (
            bool(late_ids),
            f"{len(late_ids)} of {GATHER_COUNT} gathers waited until the deadline",
        )


support.run_reproduction(check_promise, __doc__)
