#!/usr/bin/python3
"""Promises O10 and R6: a planned restart is short, and the log's overhead is bounded.

Host 0 leads 5,000 idle bulk coflows. One of its witnesses reboots four times, 10 s apart. The
lead's live log must stay within three times its earlier size. The script also prints the lead's
memory and the time of its restart. --control restarts the witness without a reboot.
"""


import asyncio
import json
import signal
import time
from pathlib import Path

import support

LEAD, WITNESS = 0, 1


async def open_coflow(cluster, coflow_id):
    coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, 2, 3], [1, 3, 3]], timeout=6000)
    end = await coflow.start_call(LEAD, "open")
    support.require("error" not in end, support.describe_result(end))


async def measure_live_log_bytes(cluster):
    exit_status, output = await cluster.run_command("metrics", "--json", host=LEAD)
    support.require(exit_status == 0, f"metrics failed: {output}")
    live_log_bytes = json.loads(output)["store"]["live_log_bytes"]
    status = Path(f"/proc/{cluster.daemons[LEAD].pid}/status").read_text()
    print(f"live_log_bytes {live_log_bytes}, VmRSS {status.split('VmRSS:')[1].split()[0]} kB")
    return live_log_bytes


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    await asyncio.gather(*[open_coflow(cluster, coflow_id) for coflow_id in range(1, 5001)])
    await asyncio.sleep(15)
    first_size = await measure_live_log_bytes(cluster)
    for index in range(4):
        await cluster.stop_node(WITNESS, signal.SIGTERM)
        if not options.control:
            cluster.reset_clock(WITNESS, 50 + index)
        await cluster.start_node(WITNESS)
        await asyncio.sleep(10)
        last_size = await measure_live_log_bytes(cluster)

    await cluster.stop_node(LEAD, signal.SIGTERM)
    start_time = time.monotonic()
    await cluster.start_node(LEAD)
    await cluster.wait_for_zero_gauges([], 60)
    print(f"the lead's start took {time.monotonic() - start_time:.1f} s")
    if last_size <= 3 * first_size:
        return []
    return [f"the live log of idle coflows grew from {first_size} to {last_size} bytes"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
