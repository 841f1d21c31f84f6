#!/usr/bin/python3
"""S13, S14: a bulk coflow resumes after a reboot of its lead unless all witnesses rebooted too.

Three hosts are added while a coflow with a 1 h timeout runs on the host with the highest id, so
they become its witnesses. Only the lead then reboots: it gets another kernel boot id and monotonic
clock. With --control, no host is added.
"""

import time

from support import BackgroundCall, WatchRecorder, run_reproduction

LEAD, SENDER, RECEIVER = 3, 1, 2
TIMEOUT = 3600


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(4))
    for host_id in range(7):
        cluster.change_boot(host_id, clock_offset=1000 * (host_id + 1))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(2)]
    # After this uptime, the lead's bound on the witnesses' clock rates is settled.
    time.sleep(40)
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    lead.open(spec, flows)
    watch = WatchRecorder(sender.watch(spec))
    sends = [BackgroundCall(sender.send(spec, 0, b"a" * 1000, RECEIVER).wait)]
    time.sleep(3)
    if not context.is_control:
        cluster.set_membership(range(7))
        cluster.start_hosts([4, 5, 6])
        cluster.wait_for_catch_up([4, 5, 6])
    time.sleep(context.options.settle_seconds)
    cluster.wait_for_health()
    print(f"the lead reboots at +{time.monotonic() - start_time:.1f} s")
    cluster.kill_host(LEAD)
    cluster.change_boot(LEAD, clock_offset=50)
    cluster.start_hosts([LEAD])
    time.sleep(2)
    sends.append(BackgroundCall(sender.send(spec, 1, b"b" * 1000, RECEIVER).wait))
    watch.wait_for_end(20)
    watch.print_updates("watch", start_time)
    for flow_id, send in enumerate(sends):
        send.wait_for_end(5)
        print(f"  Send of flow {flow_id}: {send.describe_result()}")
    if watch.get_last_status() == "complete":
        return True, "the coflow resumed and completed"
    return False, (
        f"the coflow is {watch.get_last_status()} {watch.updates[-1][0] - start_time:.0f} s into"
        f" its timeout of {TIMEOUT} s, although only the lead rebooted"
    )


def add_arguments(parser):
    parser.add_argument("--settle-seconds", type=float, default=10)


run_reproduction(__doc__, run_scenario, add_arguments)
