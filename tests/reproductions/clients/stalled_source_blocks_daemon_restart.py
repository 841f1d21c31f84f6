#!/usr/bin/python3
"""A15, O10, O11: after one job's Send from a mount that then stalls, its daemon cannot restart.

The daemon holds the job's descriptor, and closing it waits for the FUSE server. Host 1 gets
SIGKILL, and a new daemon must start. Host 2 gets SIGTERM, and must exit within 40 s. The control
does not stall the mount.
"""

import os
import signal
import time

from support import SetupError, run_reproduction, wait_until


def run_scenario(cluster, is_control):
    violations = []
    with cluster.mount_fuse() as (mount_point, server):
        (mount_point / "source").write_bytes(os.urandom(4 << 20))
        spec = cluster.run_cli(0, "open", "--flows", 3).stdout.strip()
        sends = [
            cluster.start_cli(host, "send", spec, host, mount_point / "source") for host in (1, 2)
        ]
        time.sleep(2)
        for send in sends:
            send.kill()
            send.wait()
        if not is_control:
            server.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        cluster.signal_host(1, signal.SIGKILL)
        cluster.signal_host(2, signal.SIGTERM)
        exit_deadline = time.monotonic() + 42
        time.sleep(5)
        try:
            cluster.start_host(1)
        except SetupError:
            print((cluster.directory / "host1.log").read_text().splitlines()[-1])
            violations.append("no daemon can start 5 s after SIGKILL of the previous one")
        daemon = cluster.daemons[2]
        if not wait_until(lambda: daemon.poll() is not None, exit_deadline - time.monotonic()):
            violations.append("a daemon has not exited 42 s after SIGTERM")
    return violations


run_reproduction(run_scenario, __doc__)
