#!/usr/bin/python3
"""Promises S21 and B1, beyond the fault model: a confirmed MoveReceiver holds.

Flow 0 is moved from host 4 to host 7. The lead and its three witnesses then return to disks from before
the move. A Send to host 4 must fail, and a Read on host 7 must not be complete without the flow. Both
also hold after `coflow recover`, which lets the lead start new coflows (K1).
--control restarts those hosts with their current disks.
"""


import asyncio

import support

RESTORED_HOSTS = range(4)


async def check_send(coflow):
    send = await support.wait_for_call(coflow.start_send(5, 0, 4), 30)
    print("send to host 4:", support.describe_result(send))
    return ["the old receiver accepts the moved flow"] * ("error" not in send)


async def check_read(coflow):
    read = await support.wait_for_call(coflow.start_call(7, "read"), 40)
    print("read on host 7:", support.describe_result(read))
    is_complete = "error" not in read and read["result"]["status"] == "complete"
    return ["the new receiver's Read is complete without the moved flow"] * is_complete


async def run_scenario(cluster, options, stops_informed_hosts: bool = False):
    await cluster.start_cluster(8)
    coflow = await cluster.create_coflow(0, 1, [[0, 4, 6], [1, 5, 6]], timeout=25)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(6, 1, 5)
    await asyncio.sleep(1)
    await cluster.stop_node(4)
    snapshots = [await cluster.save_snapshot(host) for host in RESTORED_HOSTS]
    move = await coflow.start_call(0, "move_receiver", from_host=4, to_host=7)
    support.require("error" not in move, support.describe_result(move))
    if stops_informed_hosts:
        for host in (5, 6, 7):
            await cluster.stop_node(host)
    for host in RESTORED_HOSTS:
        await cluster.stop_node(host)
        if not options.control:
            cluster.replace_disk(host, snapshots[host])
    for host in range(7 if stops_informed_hosts else 5):
        await cluster.start_node(host)
    await asyncio.sleep(3)

    violations = await check_send(coflow)
    if stops_informed_hosts:
        await cluster.start_node(7)
    violations += await check_read(coflow)
    await cluster.recover_hosts()
    violations += await check_send(coflow) + await check_read(coflow)
    return violations + await cluster.check_new_coflow(2, sender=5, receiver=0)


if __name__ == "__main__":
    support.run_scenario(run_scenario, support.create_parser(__doc__))
