#!/usr/bin/python3
"""O10, Q14, R9: beside a suspended client, a planned restart fails another job's gathers.

A `coflow gather` is suspended before its reply of 4 MiB arrives. Another job runs gathers with a
timeout of 30 s, one of whose two shards takes 1.5 s. After SIGTERM the daemon keeps starting them for
9.5 s, and exits 0.5 s later in the middle of the latest ones. Every setting is the default. The
control does not suspend the client.
"""

import signal
import subprocess
import threading
import time

import support


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 3) as cluster:
        for host in (1, 2):
            cluster.start_server(host, thread_count=32)
        command = [f"{cluster.build_directory}/bin/coflow", "gather", support.SERVICE, "1"]
        command += ["--socket", cluster.get_socket_path(0), "--timeout", "60s", "--request"]
        command += [support.make_request(size=4 << 20, delay=1).decode()]
        reader = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        cluster.processes.append(reader)
        support.wait_until(
            lambda: cluster.get_metrics(1)["node"]["calls_started"] > 0, 10, "the first call"
        )
        if not arguments.control:
            reader.send_signal(signal.SIGSTOP)
        time.sleep(2)
        client = cluster.connect(0)
        request = support.make_request(delay={"2": 1.5})
        gathers, stopped = [], threading.Event()

        def start_gathers():
            while not stopped.wait(0.2):
                gathers.append(client.gather(support.SERVICE, [1, 2], request, timeout=30))

        thread = threading.Thread(target=start_gathers)
        thread.start()
        time.sleep(2)
        cluster.stop_daemon(0, signal.SIGTERM)
        cluster.start_daemon(0)
        time.sleep(1)
        stopped.set()
        thread.join()
        updates = [gather.wait() for gather in gathers]
        reasons = [str(update.miss_reason) for update in updates if update.status != "complete"]
        return bool(reasons), f"{len(reasons)} of {len(gathers)} gathers missed {set(reasons)}"


support.run_reproduction(check_promise, __doc__)
