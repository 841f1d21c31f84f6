#!/usr/bin/python3
"""S13, O4: after the loss of the lead's disk, a connected client repeats Open by itself.

The job calls Open and then Watch, and stays connected. The lead restarts with an empty data
directory. With --control, the job calls open_and_watch instead.
"""

import shutil
import time

from support import BackgroundCall, WatchRecorder, run_reproduction

LEAD, SENDER, RECEIVER = 0, 1, 2
TIMEOUT = 20


def run_scenario(context):
    import coflow

    cluster = context.create_cluster(range(5))
    cluster.start_cluster()
    lead, sender = map(cluster.connect_client, (LEAD, SENDER))
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(2)]
    start_time = time.monotonic()
    spec = lead.create_spec(1, flows, timeout=TIMEOUT)
    if context.is_control:
        watch = WatchRecorder(lead.open_and_watch(spec, flows))
    else:
        lead.open(spec, flows)
        watch = WatchRecorder(lead.watch(spec))
    sends = [BackgroundCall(sender.send(spec, 0, b"a" * 1000, RECEIVER).wait)]
    time.sleep(1)
    cluster.kill_host(LEAD)
    shutil.rmtree(cluster.get_data_directory(LEAD))
    cluster.start_hosts([LEAD])
    cluster.wait_for_catch_up([LEAD])
    sends.append(BackgroundCall(sender.send(spec, 1, b"b" * 1000, RECEIVER).wait))
    print(f"the last flow was sent at +{time.monotonic() - start_time:.1f} s")
    watch.wait_for_end(TIMEOUT + 10)
    watch.print_updates("watch", start_time)
    for flow_id, send in enumerate(sends):
        send.wait_for_end(10)
        print(f"  Send of flow {flow_id}: {send.describe_result()}")
    if watch.get_last_status() == "complete":
        return True, "the coflow resumed and completed"
    return False, f"the lead did not resume the coflow, which is {watch.get_last_status()}"


run_reproduction(__doc__, run_scenario)
