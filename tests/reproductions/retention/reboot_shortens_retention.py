#!/usr/bin/python3
"""S3, B4: a receiver that reboots during an outage deletes flows before their retention ends.

Five hosts with default settings, and no disk is lost. Host 4 sends flows to host 0 in a coflow with
a retention of 80 s. Host 0 reboots at the start of an outage of 40 s. (A time namespace gives its
daemon a new monotonic clock, as a reboot does.) About 45 s after the completion, host 0 reads.

  --fault witnesses  The daemons of hosts 1 and 2 are stopped during the outage (the default).
  --fault network    All datagrams are dropped. This fails only if no deputy is elected first.

With --control, there is no outage. With --same-clock, only the daemon of host 0 restarts.
"""

import subprocess
import time

import support

RECEIVER, SENDER = 0, 4
WITNESSES = (1, 2)
RETENTION_SECONDS = 80
OUTAGE_SECONDS = 40
NEW_CLOCK_PREFIX = ["unshare", "--time", "--monotonic", "100000"]
OUTAGE_RULES = """table inet outage {
  chain input {
    type filter hook input priority 0;
    meta l4proto udp drop
  }
}
"""


def add_arguments(parser):
    parser.add_argument("--fault", choices=["network", "witnesses"], default="witnesses")
    parser.add_argument("--same-clock", action="store_true")


def check_promise():
    payloads = support.generate_payloads([100, 100_000, 2_000_000])
    fault = None if arguments.control else arguments.fault
    stopped_host_ids = WITNESSES if fault == "witnesses" else ()
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (SENDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        start_time = time.monotonic()
        spec = cluster.complete_coflow(1, RECEIVER, flows, retention=RETENTION_SECONDS)
        time.sleep(2)
        support.print_step("every Send has succeeded")

        cluster.close_client(RECEIVER)
        for host_id in (RECEIVER, *stopped_host_ids):
            cluster.stop_host(host_id)
        if fault == "network":
            subprocess.run(["nft", "-f", "-"], input=OUTAGE_RULES, text=True, check=True)
        cluster.start_host(RECEIVER, [] if arguments.same_clock else NEW_CLOCK_PREFIX)
        support.print_step(f"host {RECEIVER} has rebooted")
        time.sleep(OUTAGE_SECONDS)
        if fault == "network":
            subprocess.run(["nft", "delete", "table", "inet", "outage"], check=True)
        for host_id in stopped_host_ids:
            cluster.start_host(host_id)
        support.require_condition(cluster.wait_until_healthy(15), "unhealthy after the outage")
        time.sleep(2)
        cluster.print_metrics("stored_bytes", "held_copies")
        failure = cluster.find_read_failure(RECEIVER, spec, payloads)
        age = time.monotonic() - start_time
        support.require_condition(age < 0.8 * RETENTION_SECONDS, f"the Read took until {age:.0f} s")
        if failure:
            return True, f"{age:.0f} s into a retention of {RETENTION_SECONDS} s: {failure}"
        return False, f"Read returned every flow {age:.0f} s into its retention"


arguments = support.parse_arguments(__doc__, add_arguments)
support.run_reproduction(check_promise)
