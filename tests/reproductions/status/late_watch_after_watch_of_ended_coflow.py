#!/usr/bin/python3
"""B6: a watcher gets a notice before the deadline.

A watch starts on another host than the lead, 150 ms before the deadline, while the daemon of that
host is stopped with SIGSTOP. It is not the job's first watch of that lead, but the earlier one was
of a coflow that had already completed. With --control, that coflow was still running.
"""

import signal
import time

from support import WatchRecorder, require, run_reproduction, wait_until

LEAD, OBSERVER = 0, 1
TIMEOUT = 2
TIME_LEFT = 0.15


def run_scenario(context):
    cluster = context.create_cluster(range(4))
    cluster.start_cluster()
    lead, observer = map(cluster.connect_client, (LEAD, OBSERVER))
    spec = lead.create_spec(2, [0], timeout=TIMEOUT)
    lead.open(spec, [0])
    if not context.is_control:
        observer.send(spec, 0, b"rows").wait(10)
    observer.wait(spec)
    spec = lead.create_spec(1, [0], timeout=TIMEOUT)
    deadline = time.monotonic() + TIMEOUT
    lead.open(spec, [0])
    cluster.processes[OBSERVER].send_signal(signal.SIGSTOP)
    time.sleep(deadline - TIME_LEFT - time.monotonic())
    watch = WatchRecorder(observer.watch(spec))
    require(time.monotonic() < deadline - TIME_LEFT * 2 / 3, "the watch started too late")

    def list_notice_times():
        return [
            update_time
            for update_time, update in watch.updates
            if update.at_risk or update.status.value in ("demoted", "missed")
        ]

    wait_until(list_notice_times, 5, "the watch gets a notice")
    cluster.processes[OBSERVER].send_signal(signal.SIGCONT)
    delay = list_notice_times()[0] - deadline
    return delay < 0, f"the first notice came {delay * 1000:+.0f} ms from the deadline"


if __name__ == "__main__":
    run_reproduction(__doc__, run_scenario)
