#!/usr/bin/python3
"""A3: a reboot of the receiver starts a retention again.

The receiver reboots 35 s into a retention of 45 s, and must have freed the flow after 65 s. (A time
namespace gives its daemon a new monotonic clock.) With --control, only the daemon restarts.
"""

import time

import support

RECEIVER, SENDER = 0, 4
NEW_CLOCK_PREFIX = ["unshare", "--time", "--monotonic", "100000"]


def check_promise(arguments, uptime_seconds, downtime_seconds):
    payloads = support.generate_payloads([100])
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (SENDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows, retention=45)
        time.sleep(uptime_seconds)
        failure = cluster.find_read_failure(RECEIVER, spec, payloads)
        support.require_condition(not failure, f"the first Read failed: {failure}")
        cluster.close_client(RECEIVER)
        cluster.stop_host(RECEIVER)
        time.sleep(downtime_seconds)
        cluster.start_host(RECEIVER, [] if arguments.control else NEW_CLOCK_PREFIX)
        time.sleep(65 - uptime_seconds - downtime_seconds)
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return False, f"after 65 s: {failure}"
        return True, "the flow is still stored 65 s into a retention of 45 s"


if __name__ == "__main__":
    options = support.parse_arguments(__doc__)
    support.run_reproduction(lambda: check_promise(options, 35, 0))
