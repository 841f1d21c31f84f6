#!/usr/bin/python3
"""Promises A3, S3 and B4: complete flows stay until their release, or `retention` after the end.

Host 2 receives flows 0 and 1 at the start of a coflow with a retention of 30 s. The last flow, to
host 3, completes the coflow 30 s later. For about 6 s, datagrams from the lead to host 2 are lost.
The job on host 2 reads flow 0 with allow_unknown_status and releases only that flow. Flow 1 must
still be readable. --control omits the release of flow 0.
"""


import asyncio

import support

RETENTION_SECONDS = 30


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(
        0,
        1,
        [[0, 2, 1], [1, 2, 1], [2, 3, 1]],
        timeout=RETENTION_SECONDS + 2,
        retention=RETENTION_SECONDS,
    )
    watch = coflow.start_call(0, "open_and_watch")
    for flow_id in (0, 1):
        coflow.start_send(1, flow_id, 2)
    await asyncio.sleep(RETENTION_SECONDS)
    cluster.set_link_faults("dropped", [(0, 2)])
    coflow.start_send(1, 2, 3)
    outcome = await support.wait_for_call(watch, 10)
    support.require(
        "error" not in outcome and outcome["result"]["status"] == "complete",
        f"the coflow did not complete: {outcome}",
    )
    print("the lead reports complete")

    first_read = coflow.start_call(2, "read", flow_ids=[0], options={"allow_unknown_status": True})
    print("read of flow 0:", support.describe_result(await support.wait_for_call(first_read, 10)))
    if not options.control:
        release = coflow.start_call(2, "release", flow_ids=[0])
        print(
            "release of flow 0:", support.describe_result(await support.wait_for_call(release, 2))
        )
    await asyncio.sleep(0.5)
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(3)

    send = await support.wait_for_call(coflow.start_send(1, 1, 2), 2)
    print("repeated send of flow 1:", support.describe_result(send))
    read = await support.wait_for_call(coflow.start_call(2, "read", flow_ids=[1]), 5)
    age = read["time"] - outcome["time"]
    print(f"read of flow 1, {age:.1f} s after the end:", support.describe_result(read))
    support.require(age < RETENTION_SECONDS - 5, f"the read came too late, after {age:.1f} s")
    if "error" in read or read["result"]["flows"] != [[1, send.get("digest")]]:
        return [
            f"unreleased flow 1 of a complete coflow is gone {age:.1f} s after the end; "
            f"retention is {RETENTION_SECONDS} s"
        ]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
