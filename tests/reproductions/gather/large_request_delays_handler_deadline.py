#!/usr/bin/python3
"""G7: a handler's deadline is late by 18% of the time that its request took to arrive.

A nested gather should end at 90% of the time that its parent has left, but ends after the root's
deadline. So an aggregator that can do without a slow leaf answers too late. Here 1 MiB takes 0.9 s
of 1.5 s, while the lead also sends small requests to that host. The control replaces the large
request with a small one, and the handler sleeps for that time instead.
"""

import time

import support

REQUEST_SIZE = 1 << 20
TRANSFER_SECONDS = 0.9


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 4, "link_mbps = 10") as cluster:
        for host in (2, 3):
            cluster.start_server(host)
        caller, aggregator = cluster.connect(0), cluster.connect(1)
        handler_deadlines = []

        def handle_request(request):
            handler_deadlines.append(request.deadline)
            if arguments.control:
                time.sleep(TRANSFER_SECONDS)
            leaf_request = support.make_request(delay={"3": 10})
            gather = aggregator.gather(
                support.SERVICE, [2, 3], leaf_request, parent=request, required_reply_count=1
            )
            return bytes([gather.wait().reply_count])

        aggregator.serve("aggregate", handle_request)
        aggregator.serve("empty", lambda request: b"")
        payload, updates = bytes(100 if arguments.control else REQUEST_SIZE), []
        for _ in range(5):
            root_gather = caller.gather("aggregate", [1], payload, timeout=1.5)
            while not root_gather.is_done():
                caller.gather("empty", [1], timeout=1).wait()
                time.sleep(0.01)
            updates.append(root_gather.wait())
            time.sleep(0.5)
        if len(handler_deadlines) != len(updates):
            raise support.SetupError("a request did not reach the handler")
        miss_count = sum(update.status != cluster.coflow.Status.COMPLETE for update in updates)
        lateness = max(
            deadline - update.deadline for deadline, update in zip(handler_deadlines, updates)
        )
        return miss_count > 0 and lateness > 0.05, (
            f"the handler's deadline was up to {lateness * 1000:.0f} ms after the caller's, and "
            f"{miss_count} of {len(updates)} root gathers missed"
        )


support.run_reproduction(check_promise, __doc__)
