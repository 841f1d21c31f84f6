#!/usr/bin/python3
"""R4: while its disk is stalled, a sender keeps the memory of ended Sends, with no limit.

The file system of host 3 is frozen for 25 s. A job there sends one coflow at a time, and each misses
because one of its flows is never sent. A sender must refuse Send above 16 times memory_quota_bytes,
so its resident memory must stay near that. The control does not freeze the file system.
"""

import contextlib
import time

import support

LEAD, RECEIVER, SENDER = 0, 1, 3
STALL_TIME = 25
ALLOWANCE_MIB = 512  # For the daemon's own heap and its payload cache.


def read_resident_mib(process):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith("VmRSS")) >> 10


def run_missed_coflow(cluster, coflow_id, payload):
    """Sends one of two expected flows, and returns once that Send has ended."""
    flows = [cluster.coflow.ExpectedFlow(index, RECEIVER) for index in range(2)]
    spec = cluster.get_client(LEAD).create_spec(coflow_id, flows, timeout=1.05)
    cluster.get_client(LEAD).open(spec, flows)
    with contextlib.suppress(cluster.coflow.MissedError, cluster.coflow.ResourceExhaustedError):
        cluster.get_client(SENDER).send(spec, 0, payload, RECEIVER).wait(20)


def check_promise(arguments):
    settings = f'memory_quota_bytes = "{arguments.quota_mib} MiB"'
    limit_mib = 16 * arguments.quota_mib
    with support.Cluster(arguments.build_directory, range(4), settings) as cluster:
        data_directory = cluster.mount_data_directory(SENDER)
        cluster.start_daemons()
        payload = bytes((arguments.quota_mib + 64) << 20)
        if not arguments.control:
            support.run_command(f"fsfreeze --freeze {data_directory}")
        try:
            end_time = time.monotonic() + STALL_TIME
            coflow_count = resident_mib = 0
            while time.monotonic() < end_time and resident_mib <= limit_mib + ALLOWANCE_MIB:
                coflow_count += 1
                run_missed_coflow(cluster, coflow_count, payload)
                resident_mib = read_resident_mib(cluster.daemons[SENDER])
        finally:
            if not arguments.control:
                support.run_command(f"fsfreeze --unfreeze {data_directory}")
        return resident_mib > limit_mib + ALLOWANCE_MIB, (
            f"with no unfinished Send, the daemon holds {resident_mib} MiB after {coflow_count} "
            f"coflows; 16 times memory_quota_bytes is {limit_mib} MiB"
        )


if __name__ == "__main__":
    support.run_reproduction(
        check_promise,
        __doc__,
        lambda parser: parser.add_argument(
            "--quota-mib", type=int, default=64, help="the daemon's default, 256, needs 5 GiB"
        ),
    )
