#!/usr/bin/python3
"""O19: after one power loss of the cluster, every plain daemon restart resets the age of a coflow.

A coflow with a retention of 8 s completes. All daemons are killed and start in another time
namespace, which changes their clock id as a reboot does. The receiver's daemon then restarts every
5 s, on the same clock. After 20 s, the retention must have ended. With --control, the clocks stay.
"""

import json
import signal
import time

from support import require_condition, run_scenario

HOSTS = range(4)
RECEIVER, SENDER = 0, 1


def check_age(cluster, options):
    cluster.start_hosts(HOSTS)
    source_path = cluster.directory / "source"
    source_path.write_bytes(b"x" * 1000)
    spec = cluster.run_command(RECEIVER, "open", "--retention", "8s").stdout.strip()
    sent = cluster.run_command(SENDER, "send", spec, 0, source_path)
    require_condition(sent.returncode == 0, f"send: {sent.stderr}")
    end_time = time.monotonic()
    time.sleep(1)
    prefix = [] if options.control else ["unshare", "--time", "--monotonic", "1000"]
    for host in HOSTS:
        cluster.stop_host(host, signal.SIGKILL)
    for host in HOSTS:
        cluster.start_host(host, command_prefix=prefix)
    for _ in range(4):
        time.sleep(5)
        cluster.stop_host(RECEIVER)
        cluster.start_host(RECEIVER, command_prefix=prefix)
    require_condition(cluster.wait_for_repair(), "the gauges did not become 0")
    time.sleep(1.5)
    listing = cluster.run_command(RECEIVER, "list", "--older-than", "0s", "--json").stdout
    if not listing:
        return None
    return (
        f"the coflow ended {time.monotonic() - end_time:.0f} s ago, but it is unreleased and "
        f"its age_ms is {json.loads(listing)['age_ms']:.0f}"
    )


run_scenario(check_age, __doc__)
