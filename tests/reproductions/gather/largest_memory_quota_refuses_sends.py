#!/usr/bin/python3
"""R2, R4, O26: with the largest memory_quota_bytes that the parser accepts, Sends fail.

16 times 2^60 overflows to 0. The control uses 2^60 - 1.
"""

import support


def check_promise(arguments):
    settings = f"memory_quota_bytes = {2**60 - arguments.control}"
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        lead, sender = cluster.connect(0), cluster.connect(1)
        try:
            for coflow_id in range(1, 11):
                spec = lead.create_spec(coflow_id, [0], timeout=10)
                lead.open(spec, [0])
                sender.send(spec, 0, b"payload").wait()
        except cluster.coflow.ResourceExhaustedError as error:
            return True, f"with {settings}, a Send of 7 bytes failed: {error}"
        return False, f"with {settings}, every Send succeeded"


support.run_reproduction(check_promise, __doc__)
