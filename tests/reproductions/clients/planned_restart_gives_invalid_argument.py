#!/usr/bin/python3
"""A5, L10: a daemon that restarts is `unavailable`; `invalid_argument` means a wrong argument.

A job connects and calls `list_hosts` repeatedly, while the daemon is restarted with SIGTERM 40
times. The control restarts it with SIGKILL, which sends no restart notice.
"""

import collections
import signal
import threading
import time

import support


def run_scenario(cluster, is_control):
    import coflow

    client = cluster.connect_client(0)
    error_counts, stopped = collections.Counter(), threading.Event()

    def repeat_call(name, function):
        while not stopped.is_set():
            try:
                function()
            except coflow.UnavailableError:
                pass
            except coflow.CoflowError as error:
                error_counts[f"{name} raised {error!r}"] += 1

    calls = {"list_hosts": client.list_hosts, "Client": lambda: cluster.connect_client(0).close()}
    threads = [threading.Thread(target=repeat_call, args=call) for call in calls.items()]
    for thread in threads:
        thread.start()
    for _ in range(40):
        time.sleep(0.2)
        cluster.stop_host(0, signal.SIGKILL if is_control else signal.SIGTERM)
        cluster.start_host(0)
    stopped.set()
    for thread in threads:
        thread.join()
    return [f"{message} {count} times" for message, count in error_counts.items()]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
