#!/usr/bin/python3
"""R8, R9: one user's long gathers make another user's small ones miss at the same lead.

With no fault, one user starts 280 gathers of 2 MB with a timeout of 60 s, which all fit on a link
of 100 Mbps. Another user of the same lead then asks an idle host for 100 bytes, with a timeout of
100 ms. The control starts 240 gathers, which saturate the port too but leave room in its plan.
"""

import collections
import os
import time

import support

OTHER_UID = 12345
PROBE_COUNT = 60


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3, "link_mbps = 100") as cluster:
        cluster.start_server(1)
        os.chmod(cluster.directory, 0o755)
        os.seteuid(OTHER_UID)
        try:
            other_caller, other_server = cluster.connect(0), cluster.connect(2)
        finally:
            os.seteuid(0)
        other_server.serve("other", lambda request: bytes(100))
        caller, request = cluster.connect(0), support.make_request(size=20_000)
        for _ in range(3):
            caller.gather(support.SERVICE, [1] * 100, request, timeout=60).wait()
        gathers = [
            caller.gather(support.SERVICE, [1] * 100, request, timeout=60)
            for _ in range(240 if arguments.control else 280)
        ]
        time.sleep(0.5)
        reasons = collections.Counter()
        for _ in range(PROBE_COUNT):
            update = other_caller.gather("other", [2], timeout=0.1).wait()
            if update.status != cluster.coflow.Status.COMPLETE:
                reasons[str(update.miss_reason)] += 1
            time.sleep(0.03)
        return reasons.total() > 3, (
            f"beside {len(gathers)} gathers of another user, {reasons.total()} of {PROBE_COUNT} "
            f"gathers of 100 bytes missed: {dict(reasons)}"
        )


support.run_reproduction(check_promise, __doc__)
