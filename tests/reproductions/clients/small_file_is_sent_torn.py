#!/usr/bin/python3
"""A16: a file of up to 64 KiB that is modified while it is read is sent as a mixture of versions.

Another process keeps rewriting the file, with all bytes "A" or all bytes "B". `send_file` must refuse
a file that is modified while it reads it. For a small file it checks nothing, so a coflow completes
with both letters. The control replaces the file by a rename, which modifies no open file.
"""

import sys
import time

import support

WRITER_SOURCE = """
import os, sys, time
path, written_path = sys.argv[1:]
end_time = time.monotonic() + 60
while time.monotonic() < end_time:
    for content in (b"A" * 60000, b"B" * 30000):
        with open(written_path, "wb", buffering=0) as file:
            file.write(content)
        os.rename(written_path, path)
"""
FLOW_COUNT = 500
TEST_SECONDS = 20


def run_scenario(cluster, is_control):
    source_directory = cluster.directory / "source"
    source_directory.mkdir()
    mount = cluster.start_process(["mount", "-t", "tmpfs", "tmpfs", source_directory])
    support.require(mount.wait() == 0, "cannot mount a tmpfs")
    path = source_directory / "state"
    path.write_bytes(b"A" * 60000)
    written_path = path.with_suffix(".new") if is_control else path
    writer = cluster.start_process([sys.executable, "-c", WRITER_SOURCE, path, written_path])
    try:
        return find_mixed_flows(cluster, path)
    finally:
        writer.kill()
        cluster.start_process(["umount", "--lazy", source_directory]).wait()


def find_mixed_flows(cluster, path):
    receiver, sender = cluster.connect_client(0), cluster.connect_client(1)
    end_time = time.monotonic() + TEST_SECONDS
    while time.monotonic() < end_time:
        spec = receiver.create_spec(1, range(FLOW_COUNT), timeout=60)
        receiver.open(spec, range(FLOW_COUNT))
        for send in [start_send(sender, spec, flow_id, path) for flow_id in range(FLOW_COUNT)]:
            send.wait()
        for flow_id, flow in receiver.read(spec).flows.items():
            a_count, b_count = (bytes(flow).count(letter) for letter in (b"A", b"B"))
            if a_count and b_count:
                return [f"flow {flow_id} of a complete coflow has {b_count} B and {a_count} A"]
        receiver.release(spec)
    return []


def start_send(sender, spec, flow_id, path):
    """Sends an empty flow if the file is refused."""
    import coflow

    try:
        return sender.send_file(spec, flow_id, path)
    except (coflow.DataLossError, coflow.InvalidArgumentError):
        return sender.send(spec, flow_id, b"")


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
