#!/usr/bin/python3
"""S4: after a pause of the holder, each lost datagram stalls a repair for three times that pause.

Four hosts with link_mbps = 100. Host 3 sends 1,000 flows of 10 kB to host 0. The network then
drops 2% of the datagrams, and host 0 restarts with an empty disk. During the repair, host 3 is
paused for 8 s. By S4, the repair ends at most 2 s + 10 MB at 10 Mbit/s = 10 s after that pause.

With --control, host 3 is not paused.
"""

import signal
import subprocess
import time

import support

RECEIVER, HOLDER = 0, 3
FLOW_COUNT = 1000
PAUSE_SECONDS = 8
REPAIR_TIMEOUT = 20
ROUND_COUNT = 5
LOSS_RULES = """table ip loss {
  chain input {
    type filter hook input priority 0;
    meta l4proto udp numgen random mod 100 < 2 drop
  }
}
"""


def check_promise():
    payloads = support.generate_payloads([10_000] * FLOW_COUNT)
    with support.Cluster(arguments.build_directory, 4, ["link_mbps = 100"]) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        subprocess.run(["nft", "-f", "-"], input=LOSS_RULES, text=True, check=True)

        def count_recovered_flows():
            return cluster.get_metrics(RECEIVER)["flows_recovered"]

        for _ in range(ROUND_COUNT):
            support.require_condition(cluster.wait_until_healthy(20), "unhealthy before the loss")
            cluster.replace_disks(RECEIVER)
            time.sleep(0.3)
            if not arguments.control:
                cluster.daemons[HOLDER].send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_SECONDS)
                cluster.daemons[HOLDER].send_signal(signal.SIGCONT)
            start_time = time.monotonic()
            support.wait_until(lambda: count_recovered_flows() >= FLOW_COUNT, REPAIR_TIMEOUT)
            if (recovered_count := count_recovered_flows()) < FLOW_COUNT:
                support.print_step(f"Read: {cluster.find_read_failure(RECEIVER, spec, payloads)}")
                return True, (
                    f"{recovered_count} of {FLOW_COUNT} flows were rebuilt {REPAIR_TIMEOUT} s "
                    "after the pause, on an idle port"
                )
            support.print_step(f"the repair took {time.monotonic() - start_time:.1f} s")
        return False, f"each repair ended within {REPAIR_TIMEOUT} s"


arguments = support.parse_arguments(__doc__)
support.run_reproduction(check_promise)
