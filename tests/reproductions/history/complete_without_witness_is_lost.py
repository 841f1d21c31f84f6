#!/usr/bin/python3
"""Promises B4, S3 and S11: a complete coflow survives the loss of one disk and crashes of other hosts.

A host with a single witness commits alone once that witness has been silent for host_loss_timeout.
It then reports a coflow complete whose manifest and status are only on its own disk.

--host-count 3: host 2 is draining, and host 1 is down for 40 s with its disk intact.
--host-count 2: datagrams from host 0 to host 1 are lost for 40 s.

A flow to host 0 is then reported complete, host 0 loses its disk, and every fault heals. No other
disk is lost, and the sender still has the second copy. --control omits the outage of 40 s.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(options.host_count)
    sender = options.host_count - 1

    async def start_coflow(coflow_id):
        coflow = await cluster.create_coflow(0, coflow_id, [[0, 0, sender]], timeout=8)
        watch = coflow.start_call(0, "open_and_watch")
        await asyncio.sleep(0.2)
        send = coflow.start_send(sender, 0, 0, size=500)
        end = await support.wait_for_call(watch, 10)
        return coflow, send, "error" not in end and end["result"]["status"] == "complete"

    first, _, is_complete = await start_coflow(1)
    support.require(is_complete, "the first coflow did not complete")
    await first.start_call(0, "release")
    await asyncio.sleep(1)
    if options.host_count == 3:
        print("drain of host 2:", await cluster.run_command("drain", "--timeout", "15s", host=2))
    if not options.control:
        if options.host_count == 3:
            await cluster.stop_node(1)
        else:
            cluster.set_link_faults("dropped", [(0, 1)])
        await asyncio.sleep(40)

    coflow, send, is_complete = await start_coflow(2)
    print(
        f"reported complete: {is_complete}; send: "
        f"{support.describe_result(await support.wait_for_call(send, 1))}"
    )
    if not is_complete:
        support.require(not options.control, "the coflow did not complete without a fault")
        return []
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    cluster.set_link_faults("dropped", [])
    if options.host_count == 3 and not options.control:
        await cluster.start_node(1)
    print(f"held_copies on host {sender}: {(await cluster.get_metrics(sender))['held_copies']}")
    await cluster.start_node(0)
    support.require(
        await cluster.wait_for_repair(40) == {}, "the cluster is not repaired after 40 s"
    )

    read = await support.wait_for_call(coflow.start_call(0, "read"), 20)
    print("read:", support.describe_result(read))
    await asyncio.sleep(6)
    print(f"held_copies on host {sender}: {(await cluster.get_metrics(sender))['held_copies']}")
    if "error" in read or not read["result"]["flows"]:
        return ["a complete, unreleased flow is lost after the loss of one disk"]
    return []


parser = support.create_parser(__doc__)
parser.add_argument("--host-count", type=int, choices=[2, 3], default=3)
support.run_scenario(run_scenario, parser)
