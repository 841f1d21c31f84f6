#!/usr/bin/python3
"""S3, S4, O4, B4: flows keep one copy for as long as their receiver runs without a usable disk.

Five hosts with default settings. Host 4 sends flows to host 0, and so holds their second copies.
Then host 0 loses its copies in one of these ways, and its daemon responds throughout:

  --fault deleted-directory  Its data directory is deleted. Its scrubber detects the missing blobs.
  --fault full-disk          It restarts with an empty disk that is too small for the flows.

After --interval seconds (default 90, three times host_loss_timeout), host 4 loses its disk, both
hosts restart with new disks, and host 0 reads the flows.

With --control, the daemon of host 0 is down during the interval.
"""

import time

import support

RECEIVER, HOLDER = 0, 4
FLOW_SIZES = [12_000_000] * 4
SMALL_DISK_BYTES = 32 << 20


def add_arguments(parser):
    parser.add_argument("--interval", type=float, default=90)
    parser.add_argument(
        "--fault", choices=["deleted-directory", "full-disk"], default="deleted-directory"
    )


def check_promise():
    payloads = support.generate_payloads(FLOW_SIZES)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, 1, flows)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy before the fault")
        time.sleep(1)
        support.print_step("every Send has succeeded")

        if arguments.control or arguments.fault == "full-disk":
            cluster.kill_host(RECEIVER)
        cluster.erase_disk(RECEIVER)
        if not arguments.control and arguments.fault == "full-disk":
            cluster.mount_disk(RECEIVER, "ext4", SMALL_DISK_BYTES)
            cluster.start_host(RECEIVER)
        support.print_step(f"host {RECEIVER} has lost its copies ({arguments.fault})")
        time.sleep(arguments.interval)
        if RECEIVER in cluster.daemons and cluster.daemons[RECEIVER].poll() is not None:
            cluster.kill_host(RECEIVER)
        cluster.print_metrics("is_failing", "held_copies", "flows_recovered", "unrepaired_flows")

        cluster.replace_disks(HOLDER, RECEIVER)
        support.print_step(f"host {HOLDER} has lost its disk; both hosts run with new disks")
        support.require_condition(cluster.wait_until_healthy(40), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, (
                f"two disk losses {arguments.interval:g} s apart lost acknowledged flows: {failure}"
            )
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__, add_arguments)
support.run_reproduction(check_promise)
