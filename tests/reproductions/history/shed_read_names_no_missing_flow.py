#!/usr/bin/python3
"""Promise A2: a Read of a missed coflow returns each flow or names it as missing.

Small coflows expire in the queue of a slow loopback interface, until the lead sheds one. Large
flows would not do: the plan demotes them, and a demoted miss is no delay sample for the shedder.
A Read of the shed coflow with allow_unknown_status must fail with `missed`, or name its flow.
--control reads without allow_unknown_status.
"""

import asyncio
import subprocess

import support

LEAD, SENDER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    queue = "tbf rate 1mbit burst 4kb latency 80ms"
    subprocess.run(f"tc qdisc add dev lo root {queue}".split(), check=True)
    for coflow_id in range(1, 3000):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, LEAD, SENDER]], timeout=0.1)
        coflow.start_call(LEAD, "open")
        coflow.start_send(SENDER, 0, LEAD, 500)
        if coflow.is_shed:
            break
        await asyncio.sleep(0.002)
    subprocess.run("tc qdisc delete dev lo root".split(), check=True)
    support.require(coflow.is_shed, "no coflow was shed")
    end = await coflow.start_call(
        LEAD, "read", options={"allow_unknown_status": not options.control}
    )
    print(f"Read of coflow {coflow.id}: {support.describe_result(end)}")
    if end.get("error") == "MissedError" or end.get("result", {}).get("missing") == [0]:
        return []
    return ["the Read neither fails with `missed` nor names flow 0 as missing"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
