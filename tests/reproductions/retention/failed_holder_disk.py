#!/usr/bin/python3
"""S3, S4, S5, O4, B4: the copies on a failed disk are never rebuilt while its daemon runs.

Five hosts with default settings. Host 4 sends flows to host 0, and so holds their second copies.
Then the file system of host 4 fails (every open returns EIO), and its daemon keeps running. After
--interval seconds (default 90: several passes of the scrubber, and three times host_loss_timeout),
host 0 loses its disk, both hosts restart with new disks, and host 0 reads the flows.

--fault deleted-log deletes the log segments of host 4 instead.
With --idle, host 4 attempts no write after the failure, and all the gauges of O5 stay 0.
With --control, the daemon of host 4 is killed when its disk fails.
"""

import time

import support

RECEIVER, HOLDER = 0, 4
FLOW_SIZES = [100, 100_000, 2_000_000]


def add_arguments(parser):
    parser.add_argument("--interval", type=float, default=90)
    parser.add_argument("--fault", choices=["ext4", "xfs", "deleted-log"], default="ext4")
    parser.add_argument("--idle", action="store_true")


def check_promise():
    import coflow

    payloads = support.generate_payloads(FLOW_SIZES)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        if arguments.fault != "deleted-log":
            cluster.mount_disk(HOLDER, arguments.fault)
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy before the fault")
        support.print_step("every Send has succeeded")

        if arguments.fault == "deleted-log":
            for segment_path in cluster.get_data_directory(HOLDER).glob("log-*"):
                segment_path.unlink()
        else:
            cluster.fail_disk(HOLDER)
        support.print_step(f"the disk of host {HOLDER} has failed ({arguments.fault})")
        if arguments.control:
            cluster.kill_host(HOLDER)
        elif not arguments.idle:
            # This Send writes to the failed disk, so the daemon knows of the failure.
            try:
                other_flows = {0: (HOLDER, 1, b"other")}
                cluster.get_client(1).release(cluster.complete_coflow(2, 1, other_flows, timeout=5))
            except (coflow.CoflowError, TimeoutError) as error:
                support.print_step(f"a later Send on host {HOLDER} failed: {error}")
        time.sleep(arguments.interval)
        if HOLDER in cluster.daemons and cluster.daemons[HOLDER].poll() is not None:
            cluster.kill_host(HOLDER)
        cluster.print_metrics("is_failing", "held_copies", "copies_damaged", "unrepaired_flows")
        support.print_step(f"nonzero gauges: {cluster.get_nonzero_gauges()}")

        cluster.replace_disks(HOLDER, RECEIVER)
        support.print_step(f"host {RECEIVER} has lost its disk; both hosts run with new disks")
        support.require_condition(cluster.wait_until_healthy(40), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            return True, (
                f"two disk losses {arguments.interval:g} s apart lost acknowledged flows: {failure}"
            )
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(__doc__, add_arguments)
support.run_reproduction(check_promise)
