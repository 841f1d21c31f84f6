#!/usr/bin/python3
"""S5, S3: both hosts "verify their flows on the device, past the caches", and rebuild damaged ones.

Host 1 sends a flow of 4 MiB (a blob) to host 0, and holds its second copy on a loop device. One
bit of that copy is flipped on the device, below the file system. The script waits for two passes of
the scrubber, reboots host 1 (a stop, a remount and a start), and then replaces host 0's disk.
--control evicts the whole blob from the page cache after the damage; the trigger is that the blob
is still cached, in the large folios that its write created.
"""

import mmap
import os
import signal

import support
from support import MIB, log_step


def add_arguments(parser):
    parser.add_argument("--file-system", default="xfs", choices=["xfs", "ext4", "btrfs"])
    parser.add_argument("--damaged-host", type=int, default=1, help="0: receiver; 1: holder")
    parser.add_argument("--flow-size", type=int, default=4 * MIB)
    parser.add_argument("--wait-seconds", type=int, default=75)


def evict_files(directory):
    for path in directory.iterdir():
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_scenario(context):
    arguments = context.arguments
    host = arguments.damaged_host
    cluster = support.Cluster(context, 5)
    disk = cluster.create_disk(host, arguments.file_system, 320 * MIB)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, arguments.flow_size)]
    spec = cluster.store_flows(1, 0, payloads)
    cluster.require_health()

    pattern = payloads[0][arguments.flow_size * 5 // 8 + 1000 :][:24]
    with open(disk.image, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
        offset = image.find(pattern)
    if offset < 0:
        raise support.SetupError("the flow is not in the disk image")
    support.flip_bit(disk.image, offset)
    log_step(f"flipped one bit of the flow on the device of host {host}")
    if arguments.control:
        evict_files(cluster.get_data_directory(host))

    is_found = support.wait_until(
        lambda: "missing or damaged" in cluster.read_log(host), arguments.wait_seconds
    )
    log_step(f"damage found: {is_found}")
    violations = [] if is_found else [f"the damage was not found in {arguments.wait_seconds} s"]
    cluster.require_health()
    if arguments.flow_size <= MIB:
        return violations  # A start refuses a damaged log.
    cluster.kill_host(host, signal.SIGTERM)
    disk.unmount()
    disk.mount()
    cluster.start_host(host)
    cluster.require_health()
    cluster.replace_disk(1 - host)
    cluster.wait_for_health(10)
    if failure := cluster.check_read(0, spec, payloads):
        violations.append(f"Read after the loss of the other disk: {failure}")
    return violations


support.run_scenario(run_scenario, __doc__, add_arguments)
