#!/usr/bin/python3
"""G2: after a hedge and a failover, two runs of a handler still give a false `data_loss` (K280).

A replica at max_coflow_count evicts its reply to a hedge soon after sending it. The failover to
that replica runs the handler again, which returns other bytes, and the lead takes the mixture for
corruption. The control keeps the loss and the jitter, but has the default max_coflow_count.
"""

import random
import time

import support

DURATION_SECONDS = 60
SHAPING = 'mtu = 576\n[shaping]\nenabled = true\nloss = 0.1\njitter = "5ms"'


def start_gather(caller):
    if random.random() < 0.6:
        return caller.gather(support.SERVICE, [1] * 4 + [2] * 30, support.make_request(), timeout=1)
    # Host 1 fails after the hedge to host 2, so the failover repeats the request there.
    request = support.make_request(
        size=10_000,
        unique=True,
        delay={"1": random.uniform(0.01, 0.04)},
        error={"1": "UnavailableError"},
    )
    return caller.gather(support.SERVICE, [[1, 2]], request, timeout=1)


def check_promise(arguments):
    settings = ("" if arguments.control else "max_coflow_count = 60\n") + SHAPING
    with support.Cluster(arguments.build_directory, 3, settings) as cluster:
        for host in (1, 2):
            cluster.start_server(host)
        caller = cluster.connect(0)
        end_time, gather_count = time.monotonic() + DURATION_SECONDS, 0
        gathers = []
        while time.monotonic() < end_time:
            for gather in [gather for gather in gathers if gather.is_done()]:
                gathers.remove(gather)
                gather_count += 1
                for reply in gather:
                    if isinstance(reply.error, cluster.coflow.DataLossError):
                        return True, f"gather {gather_count} got {reply.error!r}"
            while len(gathers) < 16:
                gathers.append(start_gather(caller))
            time.sleep(0.001)
        return False, f"none of {gather_count} gathers got data_loss"


support.run_reproduction(check_promise, __doc__)
