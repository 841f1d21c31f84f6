#!/usr/bin/python3
"""A3: a retention "pauses while the receiver reboots", but two reboots within 10 s restart it.

The receiver reboots 35 s into a retention of 45 s, and again 3 s later. It must have freed the flow
after 70 s. (A time namespace gives its daemon a new monotonic clock.) With --control, the second
restart keeps the clock.
"""

import time

import support

RECEIVER, SENDER = 0, 4


def check_promise(arguments):
    payloads = support.generate_payloads([100])
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (SENDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows, retention=45)
        for delay, clock_offset in (35, 100_000), (3, 100_000 if arguments.control else 200_000):
            time.sleep(delay)
            failure = cluster.find_read_failure(RECEIVER, spec, payloads)
            support.require_condition(not failure, f"a Read within the retention failed: {failure}")
            cluster.close_client(RECEIVER)
            cluster.stop_host(RECEIVER)
            cluster.start_host(RECEIVER, ["unshare", "--time", f"--monotonic={clock_offset}"])
        time.sleep(32)
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return False, f"after 70 s: {failure}"
        return True, "the flow is still stored 70 s into a retention of 45 s"


if __name__ == "__main__":
    options = support.parse_arguments(__doc__)
    support.run_reproduction(lambda: check_promise(options))
