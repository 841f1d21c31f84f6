#!/usr/bin/python3
"""L1: after a wide gather has ended early, `coflow serve` answers no request for seconds.

256 programs of one `serve` are running when their gather is cancelled. Each cancellation reads two
files of /proc for every session leader, so for every other program, on the client's event loop. The
next gather must take less than 1 s. In the control the programs exit before the cancellation.
"""

import subprocess
import time

from support import require, run_reproduction

PROGRAM_COUNT = 256


def run_scenario(cluster, is_control):
    program = ["sh", "-c", 'read seconds; exec sleep "$seconds"']
    # In its own PID namespace, the result does not depend on the machine's other processes.
    command = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", cluster.cli_path]
    command += ["serve", "db", "-s", cluster.get_socket_path(1), "--threads", 2 * PROGRAM_COUNT]
    service = cluster.start_process([*command, "--", *program], stdout=subprocess.PIPE)
    require(service.stdout.readline(), "serve did not start")
    client = cluster.connect_client(0)
    request = b"0\n" if is_control else b"20\n"
    handle = client.gather("db", [1] * PROGRAM_COUNT, request, timeout=30)
    time.sleep(3)
    handle.cancel()
    start_time = time.monotonic()
    time.sleep(0.02)
    status = client.gather("db", [1], b"0\n", timeout=50).wait().status
    delay = time.monotonic() - start_time
    print(f"the next gather was {status} after {delay:.2f} s")
    return [f"the next gather took {delay:.2f} s"] * (delay > 1)


run_reproduction(run_scenario, __doc__)
