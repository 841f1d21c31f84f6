#!/usr/bin/python3
"""`coflow release --only` reads and checksums every flow before it deletes it.

0.5.0 reads no payload, so its time did not depend on the size. The control omits --only. Run it
with a TMPDIR on a disk, because it counts the blocks that the command reads.
"""

import os
import resource

from support import describe_result, require, run_reproduction

FLOW_BYTES = 200 << 20


def run_scenario(cluster, is_control):
    with cluster.connect_client(0) as lead, cluster.connect_client(1) as sender:
        spec = lead.create_spec(1, [0], timeout=60)
        lead.open(spec, [0])
        sender.send(spec, 0, bytes(FLOW_BYTES)).wait(60)
    for path in cluster.get_data_directory(0).glob("blob-*"):
        with path.open("rb") as blob:
            os.posix_fadvise(blob.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    initial_block_count = resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock
    result = cluster.run_cli(0, "release", spec, *([] if is_control else ["--only", "0"]))
    require(result.returncode == 0, describe_result(result))
    block_count = resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock - initial_block_count
    read_bytes = 512 * block_count
    return [f"release read {read_bytes} bytes from the disk"] if read_bytes > FLOW_BYTES / 2 else []


run_reproduction(run_scenario, __doc__)
