#!/usr/bin/python3
"""A lazy release must survive the close of its client, also if it repeats released flow ids.

K2242. A job with an embedded node releases 25,000 of 26,001 flows. It then passes the first 26,000
ids to release_lazily, and closes its client. After the next start, Read must return one flow. The
control omits the first release.
"""

import asyncio
import signal

from support import create_parser, describe_result, require, run_scenario

RECEIVER, SENDER = 0, 1


async def check_release(cluster, options):
    released_count = 26_000
    cluster.embedded_hosts = {RECEIVER}
    await cluster.start_cluster(4)
    flow_ids = list(range(released_count + 1))
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in flow_ids]
    coflow = await cluster.create_coflow(RECEIVER, 1, flows, timeout=60)
    await coflow.start_call(RECEIVER, "open")
    sends = [coflow.start_send(SENDER, flow_id, RECEIVER, size=10) for flow_id in flow_ids]
    require(all("error" not in send for send in await asyncio.gather(*sends)), "a Send failed")
    if not options.control:
        release = await coflow.start_call(RECEIVER, "release", flow_ids=flow_ids[:25_000])
        require("error" not in release, describe_result(release))
    coflow.start_call(RECEIVER, "release_lazily", flow_ids=flow_ids[:released_count])
    await cluster.restart_node(RECEIVER, signal.SIGTERM)  # The job closes its client.
    await cluster.jobs[RECEIVER, 0].ready.wait()
    read = await coflow.start_call(RECEIVER, "read")
    require("error" not in read, describe_result(read))
    kept_count = len(read["result"]["flows"]) - 1
    return [f"Read returned {kept_count} of {released_count} released flows"] if kept_count else []


run_scenario(check_release, create_parser(__doc__))
