#!/usr/bin/python3
"""Promises B4, S3 and S11: a success is never undone, and its flows survive one disk loss.

Host 0 of three leads a coflow from host 2 to host 1. After `Open` its disk is full (ENOSPC, injected
by strace), and its link to host 2 is cut. The receiver learns of a success from its own replica of the
lead's facts. It then loses its disk, the lead is restarted with space, and the link heals. With
--control, the receiver keeps its disk.
"""


import asyncio
import subprocess

import support

LEAD, RECEIVER, SENDER = 0, 1, 2
WRITE_CALLS = "pwrite64,pwritev,pwritev2"


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=4)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    await asyncio.sleep(1)
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={WRITE_CALLS}"]
    command += ["-e", f"inject={WRITE_CALLS}:error=ENOSPC", "-p", str(cluster.daemons[LEAD].pid)]
    with subprocess.Popen(command) as tracer:
        await asyncio.sleep(1)
        support.require(tracer.poll() is None, "strace could not attach to the lead")
        cluster.set_link_faults("dropped", [(LEAD, SENDER), (SENDER, LEAD)])
        send = coflow.start_send(SENDER, 0, RECEIVER)
        read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 20)
        print("first read:", support.describe_result(read))
        send = await support.wait_for_call(send, 10)
        print("send:", support.describe_result(send))
        await cluster.stop_node(RECEIVER)
        await cluster.stop_node(LEAD)
    if not options.control:
        cluster.replace_disk(RECEIVER)
    cluster.set_link_faults("dropped", [])
    for host in (RECEIVER, LEAD):
        await cluster.start_node(host)
    await asyncio.sleep(3)
    status = await support.wait_for_call(coflow.start_call(LEAD, "get_status"), 15)
    support.require("error" not in status, support.describe_result(status))
    print("status at the lead:", status["result"]["status"])
    await asyncio.sleep(12)
    second_read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print("second read:", support.describe_result(second_read))
    violations = []
    was_complete = "error" not in read and read["result"]["status"] == "complete"
    if was_complete and status["result"]["status"] == "missed":
        violations.append("Read reported complete, and the lead reports missed")
    if "error" not in send and "error" in second_read:
        violations.append("the acknowledged flow is lost after the loss of one disk")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
