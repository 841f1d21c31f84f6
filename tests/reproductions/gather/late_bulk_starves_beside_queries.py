#!/usr/bin/python3
"""S20, S27: beside a few queries, a bulk coflow with finish_late nearly stops at its deadline.

Host 0 leads 50 tiny gathers a second, with timeouts of 30 ms. Its daemon loses 30 ms in every
250 ms, as a VM does to its neighbors. It receives one flow of 40 MB, whose coflow has a timeout of
4 s and finish_late. The Send starts just after the deadline, and has the 30 s of copy_retention.

With --control, the Send starts 0.2 s after the coflow.
"""

import signal
import threading
import time

import support

FLOW_BYTES = 40_000_000
TIMEOUT = 4
COPY_RETENTION = 30


def check_promise(arguments):
    settings = f'copy_retention = "{COPY_RETENTION}s"'
    with support.Cluster(arguments.build_directory, 4, settings) as cluster:
        coflow, is_stopped = cluster.coflow, threading.Event()
        cluster.start_server(2)
        caller, receiver, sender = cluster.connect(0), cluster.connect(0), cluster.connect(1)

        def run_gathers():
            while not is_stopped.wait(0.02):
                caller.gather(support.SERVICE, [2], support.make_request(), timeout=0.03)

        def pause_daemon():
            while not is_stopped.wait(0.22):
                cluster.daemons[0].send_signal(signal.SIGSTOP)
                time.sleep(0.03)
                cluster.daemons[0].send_signal(signal.SIGCONT)

        threads = [threading.Thread(target=target) for target in (run_gathers, pause_daemon)]
        for thread in threads:
            thread.start()
        try:
            time.sleep(3)
            flows = [coflow.ExpectedFlow(0, 0, 1)]
            spec = receiver.create_spec(1, flows, timeout=TIMEOUT, finish_late=True)
            receiver.open(spec, flows)
            time.sleep(0.2 if arguments.control else TIMEOUT + 0.2)
            start_time, result = time.monotonic(), "success"
            try:
                sender.send(spec, 0, bytes(FLOW_BYTES), 0).wait()
            except coflow.CoflowError as error:
                result = repr(error)
            duration = time.monotonic() - start_time
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
        megabytes = cluster.get_metrics(0)["node"]["payload_bytes_received"] / 1e6
        return result != "success", f"{megabytes:.0f} MB arrived in {duration:.1f} s: {result}"


support.run_reproduction(check_promise, __doc__)
