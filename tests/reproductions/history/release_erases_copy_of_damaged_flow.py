#!/usr/bin/python3
"""Promises B4, S5 and A26: a Read of a damaged flow uses the second copy, and a Release waits for it.

One byte of the receiver's blob is flipped. The job issues Read and then Release without a wait
between them, as docs/stored-coflows.md#retention allows. The daemon frees the intact second copy before the
library has verified the blob and repeated the Read. --control waits for the Read before the Release.
"""

import asyncio

import support

FLOW_BYTES = 3_000_000


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1], [1, 2, 1]], timeout=30)
    ends = await asyncio.gather(
        coflow.start_call(0, "open"),
        coflow.start_send(1, 0, 2, FLOW_BYTES),
        coflow.start_send(1, 1, 2),
    )
    support.require(all("error" not in end for end in ends), f"the coflow did not complete: {ends}")
    paths = cluster.get_data_directory(2).rglob("*")
    blob_paths = [path for path in paths if path.stat().st_size == FLOW_BYTES]
    support.require(len(blob_paths) == 1, f"expected one blob on host 2, found {blob_paths}")
    with blob_paths[0].open("r+b") as blob:
        first_byte = blob.read(1)[0]
        blob.seek(0)
        blob.write(bytes([first_byte ^ 1]))

    read = coflow.start_call(2, "read")
    if options.control:
        await support.wait_for_call(read, 30)
    release = coflow.start_call(2, "release")
    end = await support.wait_for_call(read, 30)
    print(f"read: {support.describe_result(end)}")
    print(f"release: {support.describe_result(await support.wait_for_call(release, 30))}")
    if "error" in end:
        return ["2 acknowledged flows were never delivered, although each had an intact copy"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
