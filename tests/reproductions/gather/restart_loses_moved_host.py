#!/usr/bin/python3
"""O26, O10: after a planned restart, a daemon never again finds a peer at a new address.

Host 1 restarts at another port, and host 0 finds it by its handshake. Host 0 then restarts with its
unchanged cluster file. The control restarts the two hosts in the other order.
"""

import signal
import time

import support

RECOVERY_TIMEOUT = 40


def check_promise(arguments, stop_signal=signal.SIGTERM):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        cluster.start_server(1)
        caller = cluster.connect(0)
        cluster_files = [cluster.cluster_file, f"{cluster.directory}/moved.toml"]
        with open(cluster_files[0]) as old_file, open(cluster_files[1], "w") as new_file:
            new_file.write(old_file.read().replace(f":{support.FIRST_PORT + 1}", ":24050"))

        def restart_daemon(host):
            cluster.stop_daemon(host, stop_signal)
            cluster.cluster_file = cluster_files[host]
            cluster.start_daemon(host)
            time.sleep(2)

        def run_gather():
            gather = caller.gather(support.SERVICE, [1], support.make_request(), timeout=1)
            return gather.wait().status == "complete"

        restart_daemon(0 if arguments.control else 1)
        support.wait_until(run_gather, 10, "a gather after the first restart")
        restart_daemon(1 if arguments.control else 0)
        start_time = time.monotonic()
        while (elapsed := time.monotonic() - start_time) < RECOVERY_TIMEOUT:
            if run_gather():
                return False, f"host 1 answered after {elapsed:.1f} s"
        return True, f"host 0 did not reach host 1 for {RECOVERY_TIMEOUT} s"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
