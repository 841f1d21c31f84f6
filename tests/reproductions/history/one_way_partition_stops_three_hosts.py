#!/usr/bin/python3
"""Promises O4 and S7: of three running hosts, two complete coflows while the third is cut off.

Host 2 receives no datagram, but can send. After about 10 s it becomes the deputy of hosts 0 and 1,
because its own response is a write quorum of two witnesses. The other witness stores its higher
ballot, which ends the session of the running owner. The owner's next election needs both witnesses,
so hosts 0 and 1 complete no coflow and confirm no release for as long as host 2 is cut off.
--fault link instead cuts only the link between hosts 0 and 2, in both directions. --fault pause
isolates host 2 and pauses host 0 for 17 s, and --fault elected isolates it at the end of that
pause. --control only isolates host 2, in both directions.
"""

import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)

    async def run_coflow(coflow_id, receiver):
        sender = 1 - receiver
        flows = [[1, receiver, sender]]
        coflow = await cluster.create_coflow(receiver, coflow_id, flows, timeout=30)
        coflow.start_call(receiver, "open")
        return coflow, await support.wait_for_call(coflow.start_send(sender, 1, receiver), 45)

    old_coflows = []
    for receiver in (0, 1):
        coflow, send = await run_coflow(1 + receiver, receiver)
        support.require("error" not in send, f"the first Send to host {receiver} gave {send}")
        old_coflows.append(coflow)
    fault = None if options.control else options.fault
    links = {"inbound": [(0, 2), (1, 2)], "link": [(0, 2), (2, 0)], "elected": []}
    cluster.set_link_faults("dropped", links.get(fault, cluster.list_links(2)))
    if fault in ("pause", "elected"):
        cluster.signal_node(0, signal.SIGSTOP)
    await asyncio.sleep(17)
    if fault == "elected":
        cluster.set_link_faults("dropped", cluster.list_links(2))
    cluster.signal_node(0, signal.SIGCONT)
    await asyncio.sleep(3)
    releases = [old_coflows[host].start_call(host, "release") for host in (0, 1)]
    results = await asyncio.gather(run_coflow(3, 0), run_coflow(4, 1))
    violations = []
    for host, (_, send) in enumerate(results):
        release = await support.wait_for_call(releases[host], 20)
        for name, end in [("Send to", send), ("Release on", release)]:
            if "error" in end:
                violations.append(f"{name} host {host}: {support.describe_result(end)}")
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--fault", choices=["inbound", "link", "pause", "elected"], default="inbound")
support.run_scenario(run_scenario, parser)
