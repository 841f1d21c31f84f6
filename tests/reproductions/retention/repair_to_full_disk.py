#!/usr/bin/python3
"""S3, S4, O4, B4: a rebuild never ends if the disk of the new holder fills during the copy.

Five hosts with default settings. The disk of host 2 has 4 MB free; the other disks have room for
everything. Host 4 sends 32 flows of 5 MB to host 0, and is then lost. After host_loss_timeout,
host 0 copies the flows to hosts 1, 2 and 3. --interval seconds after the first loss (default 80),
host 0 loses its disk. Both hosts restart with new disks, host 2 gets free space, and host 0 reads.

With --control, the disk of host 2 has room too.
"""

import os
import time

import support

RECEIVER, FULL_HOST, HOLDER = 0, 2, 4
FREE_BYTES = 4_000_000


def check_promise():
    payloads = support.generate_payloads([5_000_000] * 32)
    with support.Cluster(arguments.build_directory, 5) as cluster:
        cluster.mount_disk(FULL_HOST, "ext4")
        cluster.start_hosts()
        flows = {flow_id: (HOLDER, RECEIVER, payload) for flow_id, payload in payloads.items()}
        spec = cluster.complete_coflow(1, RECEIVER, flows)
        filler_path = cluster.get_data_directory(FULL_HOST) / "filler"
        if not arguments.control:
            with open(filler_path, "wb") as filler_file:
                try:
                    os.posix_fallocate(filler_file.fileno(), 0, 1 << 30)
                except OSError:
                    filler_file.truncate(filler_path.stat().st_size - FREE_BYTES)
                os.fsync(filler_file.fileno())
        support.require_condition(cluster.wait_until_healthy(20), "unhealthy before the loss")

        cluster.kill_host(HOLDER)
        support.print_step(f"every Send has succeeded, and host {HOLDER} is lost")
        time.sleep(arguments.interval)
        cluster.print_metrics("is_failing", "held_copies", "required_copies", "unrepaired_flows")

        cluster.replace_disks(RECEIVER, HOLDER)
        filler_path.unlink(missing_ok=True)
        support.print_step(f"host {RECEIVER} has lost its disk; both hosts run with new disks")
        support.require_condition(cluster.wait_until_healthy(40), "unhealthy after the restarts")
        if failure := cluster.find_read_failure(RECEIVER, spec, payloads):
            cluster.print_metrics("flows_lost")
            return True, (
                f"two disk losses {arguments.interval:g} s apart lost acknowledged flows: {failure}"
            )
        return False, "Read returned every acknowledged flow"


arguments = support.parse_arguments(
    __doc__, lambda parser: parser.add_argument("--interval", type=float, default=80)
)
support.run_reproduction(check_promise)
