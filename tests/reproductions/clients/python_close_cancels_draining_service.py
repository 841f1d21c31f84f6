#!/usr/bin/python3
"""Y4, Q13: Python's `close` cancels the running requests of a service that is already stopping.

A handler calls `stop_serving`, which does not wait there, and the main thread then calls `close`.
It must wait up to 10 s for the running request, but returns at once, and the gather fails. The same
happens while another thread is in `stop_serving`. The control calls only `close`.
"""

import threading
import time

import support

HANDLER_SECONDS = 1


def run_scenario(cluster, is_control):
    caller, server = cluster.connect_client(0), cluster.connect_client(1)
    should_exit = threading.Event()

    def handle_request(request):
        if not is_control:
            server.stop_serving("search")
        should_exit.set()
        time.sleep(HANDLER_SECONDS)
        return b"result"

    server.serve("search", handle_request)
    gather = caller.gather("search", [1], timeout=10)
    support.require(should_exit.wait(10), "the handler did not start")
    start_time = time.monotonic()
    server.close()
    close_seconds = time.monotonic() - start_time
    if gather.wait().status == "complete":
        return []
    return [f"close returned after {close_seconds:.3f} s, and the gather got {list(gather)}"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
