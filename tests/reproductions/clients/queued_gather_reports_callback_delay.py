#!/usr/bin/python3
"""Q18: a gather's wait for a paused daemon is reported as `callback_delay`, not `request_delay`.

The lead's daemon is stopped for 1 s while the job starts 600 gathers with a timeout of 10 s. No
request can leave during that second, and the job takes each reply at once. The control starts 100.
"""

import signal
import time

from support import require, run_reproduction

PAUSE_SECONDS = 1


def run_scenario(cluster, is_control):
    (cluster.directory / "reply").write_bytes(b"reply")
    service = cluster.start_cli(1, "serve", "search", "--reply-file", "reply")
    require(service.stdout.readline(), "serve did not start")
    client = cluster.connect_client(0)
    require(client.gather("search", [1], timeout=10).wait().status == "complete", "no first reply")
    cluster.signal_host(0, signal.SIGSTOP)
    gathers = [client.gather("search", [1], timeout=10) for _ in range(100 if is_control else 600)]
    time.sleep(PAUSE_SECONDS)
    cluster.signal_host(0, signal.SIGCONT)
    timings = [reply.timing for gather in gathers for reply in gather]
    require(len(timings) == len(gathers), f"only {len(timings)} gathers have a reply")
    print(timings[0], timings[-1], sep="\n")
    wrong_count = sum(timing.request_delay < PAUSE_SECONDS / 2 for timing in timings)
    message = f"the request_delay of {wrong_count} of {len(timings)} replies omits the pause"
    return [message] if wrong_count else []


run_reproduction(run_scenario, __doc__, host_count=2)
