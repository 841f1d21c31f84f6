#!/usr/bin/python3
"""S3, B4: in a cluster of two, a crash of one host and the loss of the other's disk lose flows.

Two hosts with default settings. Host 0 leads a stream of bulk coflows, each with one flow to
itself, so host 1 holds the second copies. Host 1 is killed during the stream, with its disk intact.
After host_loss_timeout, the Sends of the coflows whose copies host 1 had confirmed succeed. Then
host 0 loses its disk, which is the only disk loss. Both hosts restart, and host 0 reads every
coflow whose Send succeeded.

With --control, host 1 is killed only after the stream has ended.
"""

import time

import support

RECEIVER, HOLDER = 0, 1
COFLOW_COUNT = 2000
BURST_SIZE = 10
BURST_INTERVAL = 0.0002


def check_promise():
    import coflow

    payloads = support.generate_payloads([1000])
    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.start_hosts()
        client = cluster.get_client(RECEIVER)
        specs = [client.create_spec(index + 1, [0], timeout=55) for index in range(COFLOW_COUNT)]
        for spec in specs:
            client.open(spec, [0])
        time.sleep(1)
        handles = {}
        for index, spec in enumerate(specs):
            handles[spec] = client.send(spec, 0, payloads[0])
            if index % BURST_SIZE == 0:
                time.sleep(BURST_INTERVAL)

        def list_acknowledged_specs():
            specs = []
            for spec, handle in handles.items():
                try:
                    handle.wait(0)
                    specs.append(spec)
                except (coflow.CoflowError, TimeoutError):
                    pass
            return specs

        if arguments.control:
            support.wait_until(lambda: len(list_acknowledged_specs()) == COFLOW_COUNT, 20)
        cluster.kill_host(HOLDER)
        time.sleep(2)
        support.print_step(f"{len(list_acknowledged_specs())} Sends succeeded before the crash")
        time.sleep(38)
        acknowledged_specs = list_acknowledged_specs()
        support.print_step(f"{len(acknowledged_specs)} Sends have succeeded")

        cluster.replace_disks(RECEIVER)
        cluster.start_host(HOLDER)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy after the restarts")
        failures = []
        for spec in acknowledged_specs:
            if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
                failures.append(f"coflow {spec.id}: {failure}")
        if failures:
            return True, f"one disk loss lost {len(failures)} acknowledged coflows: {failures[0]}"
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
