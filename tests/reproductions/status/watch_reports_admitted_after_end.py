#!/usr/bin/python3
"""B5: a job that has seen a coflow's ending never sees an earlier status (check P2/conflict).

A coflow completes, and the job on another host sees that. After the deadline, the lead's daemon
restarts with SIGTERM, and the job starts a new watch while it is down. With --control, the watch
starts after the restart.
"""

import signal
import time

from support import WatchRecorder, require, run_reproduction

LEAD, SENDER, OBSERVER = 0, 1, 2
TIMEOUT = 2


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    cluster.start_cluster()
    lead, sender, observer = map(cluster.connect_client, (LEAD, SENDER, OBSERVER))
    flow_ids = [0]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flow_ids, timeout=TIMEOUT)
    lead.open(spec, flow_ids)
    first_watch = WatchRecorder(observer.watch(spec))
    sender.send(spec, 0, b"x" * 100_000)
    require(first_watch.wait_for_end(TIMEOUT + 5), "the first watch did not end")
    require(first_watch.get_last_status() == "complete", "the coflow did not complete")
    first_watch.print_updates("first watch", start_time)
    time.sleep(TIMEOUT + 1)

    cluster.kill_host(LEAD, signal.SIGTERM)
    if context.is_control:
        cluster.start_hosts([LEAD])
        cluster.wait_for_catch_up([LEAD])
    second_watch = WatchRecorder(cluster.connect_client(OBSERVER).watch(spec))
    if not context.is_control:
        cluster.start_hosts([LEAD])
    require(second_watch.wait_for_end(20), "the second watch did not end")
    second_watch.print_updates("second watch", start_time)
    if any(update.status.value in ("admitted", "demoted") for _, update in second_watch.updates):
        return False, "a watch that started 3 s after `complete` reported `admitted`"
    return True, "the second watch got only the ending"


run_reproduction(__doc__, run_scenario)
