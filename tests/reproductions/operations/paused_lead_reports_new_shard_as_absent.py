#!/usr/bin/python3
"""K2185: a lead that resumes after a pause reports a shard as `not_found` for up to a second.

The daemon of the lead, host 0, is paused for 8 s. Host 1 adds a shard 2 s before the pause ends.
Every gather starts after the pause. With --control, host 1 adds the shard before the pause.
"""

import signal
import sys
import time

from shard_support import serve_index, start_daemons, wait_for_propagation
from support import require_condition, run_scenario

ROUND_COUNT = 3


def run(cluster, options) -> str | None:
    import coflow

    start_daemons(cluster, range(5))
    serve_index(cluster, 1, "search", "v1", shard_ids=[0])
    lead = cluster.get_client(0)
    absence_times = []
    for shard_id in range(1, ROUND_COUNT + 1):
        shard_ids = list(range(shard_id + 1))
        if options.control:
            cluster.get_client(1).update_service("search", shard_ids=shard_ids)
        wait_for_propagation()
        cluster.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(6)
        cluster.get_client(1).update_service("search", shard_ids=shard_ids)
        time.sleep(2)
        cluster.processes[0].send_signal(signal.SIGCONT)
        resume_time, absence_time = time.monotonic(), 0.0
        while time.monotonic() < resume_time + 3:
            gather = lead.gather("search", shard_ids=[shard_id], timeout=0.5)
            if any(isinstance(reply.error, coflow.NotFoundError) for reply in gather):
                absence_time = time.monotonic() - resume_time
            time.sleep(0.01)
        require_condition(gather.wait().status == "complete", "the lead has not recovered in 3 s")
        print(f"shard {shard_id} was absent for {absence_time:.2f} s after the pause")
        absence_times.append(absence_time)
    if count := sum(absence_time > 0 for absence_time in absence_times):
        return (
            f"{count} of {ROUND_COUNT} pauses gave not_found for up to {max(absence_times):.2f} s"
        )
    return None


sys.exit(run_scenario(run, __doc__))
