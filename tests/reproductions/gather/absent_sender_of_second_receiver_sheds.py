#!/usr/bin/python3
"""R7, B14: flows that no job sends get healthy coflows shed, if another receiver has all of its own.

An idle cluster runs 25 coflows of 3 KB a second. In 80% of them, no job sends flows 1 and 2. Flow 0
goes to another receiver. Every setting is the default. The control sends it to the same receiver.
"""

import time

import support

LEAD, SENDER, RECEIVER, OTHER_RECEIVER = range(4)


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4) as cluster:
        time.sleep(2)
        lead, sender = cluster.connect(LEAD), cluster.connect(SENDER)
        receivers = [RECEIVER if arguments.control else OTHER_RECEIVER, RECEIVER, RECEIVER]
        flows = [cluster.coflow.ExpectedFlow(*flow) for flow in enumerate(receivers)]
        sends, healthy_specs = [], []
        for index in range(300):
            is_healthy = index % 50 >= 40
            spec = lead.create_spec(index, flows, timeout=0.8)
            lead.open(spec, flows)
            for flow_id in range(3 if is_healthy else 1):
                sends.append(sender.send(spec, flow_id, bytes(1000), receivers[flow_id]))
            if is_healthy:
                healthy_specs.append(spec)
            time.sleep(0.04)
        shed_count = sum(spec.is_shed for spec in healthy_specs)
        return shed_count > 0, f"{shed_count} of {len(healthy_specs)} healthy coflows were shed"


support.run_reproduction(check_promise, __doc__)
