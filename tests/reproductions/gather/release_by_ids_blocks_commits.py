#!/usr/bin/python3
"""R1, R9: one Release that lists many flows makes another user's stored coflows fail.

With no fault and default settings, a job releases all but one of a coflow's 300,000 flows by their
ids, in another order than that of their arrival. Another user runs coflows of one small flow to the
same receiver. The control releases the whole coflow without a list. With 1,000,000 flows, the
Release itself fails with `unavailable`.
"""

import collections
import concurrent.futures
import os
import random
import time

import support

OTHER_UID = 12345
FLOW_COUNT = 300_000
RECEIVER, SENDER = 1, 2


def run_query(coflow, receiver, sender):
    spec = receiver.create_spec(2, [0], timeout=0.3)
    try:
        receiver.open(spec, [0])
        sender.send(spec, 0, b"payload")
        return str(receiver.wait(spec).status)
    except coflow.CoflowError as error:
        return repr(error)


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4) as cluster:
        coflow = cluster.coflow
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_receiver, other_sender = cluster.connect(RECEIVER), cluster.connect(3)
        finally:
            os.seteuid(0)
        lead, receiver, sender = (cluster.connect(host) for host in (0, RECEIVER, SENDER))
        flows = [coflow.ExpectedFlow(index, RECEIVER, SENDER) for index in range(FLOW_COUNT)]
        spec = lead.create_spec(1, flows, timeout=120)
        lead.open(spec, flows)
        for handle in [sender.send(spec, flow.id, b"payload", RECEIVER) for flow in flows]:
            handle.wait()
        time.sleep(2)
        shuffled_ids = random.Random(1).sample(range(FLOW_COUNT), FLOW_COUNT - 1)
        flow_ids = None if arguments.control else shuffled_ids
        results = collections.Counter()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            start_time = time.monotonic()
            release = executor.submit(receiver.release, spec, flow_ids)
            while not release.done() or time.monotonic() < start_time + 5:
                results[run_query(coflow, other_receiver, other_sender)] += 1
                time.sleep(0.1)
        return results.total() - results["complete"] > 2 or release.exception() is not None, (
            f"the coflows of uid {OTHER_UID}, with a timeout of 300 ms, ended as {dict(results)}; "
            f"the error of the Release was {release.exception()!r}"
        )


support.run_reproduction(check_promise, __doc__)
