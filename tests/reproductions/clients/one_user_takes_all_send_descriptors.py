#!/usr/bin/python3
"""docs/guarantees.md#resources: one user takes at most `user_quota_share` of unfinished flows.

One user starts up to 17,000 `Send`s of files of 2 MiB, for a coflow that is not open yet. Another
user then sends one flow of 2 MiB from the same host, which must succeed. Every setting is the default.
In the control, the first user starts 100 `Send`s.
"""

import subprocess
import sys

import support

JOB_SOURCE = r"""
import os, sys, time
import coflow

socket_path, path, uid, flow_count = sys.argv[1], sys.argv[2], *map(int, sys.argv[3:])
os.setuid(uid)
client = coflow.Client(socket_path)
flows = [coflow.ExpectedFlow(flow_id, 1) for flow_id in range(flow_count)]
spec = client.create_spec(uid, flows, timeout=3600)
if flow_count == 1:
    client.open(spec, flows)
    client.send(spec, 0, bytes(2 << 20), 1).wait(30)
    sys.exit()
sends = []
# It stops at the first refusal.
while len(sends) < flow_count and not any(send.is_done() for send in sends[-100:]):
    with open(path, "wb") as file:
        file.truncate(2 << 20)
    sends.append(client.send_file(spec, len(sends), path, 1))
    os.unlink(path)
time.sleep(2)
print(sum(not send.is_done() for send in sends), flush=True)
time.sleep(100)
"""


def run_scenario(cluster, is_control):
    cluster.directory.chmod(0o755)
    path = cluster.directory / "sources/flow"
    path.parent.mkdir()
    path.parent.chmod(0o777)
    command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), path]
    first_job = cluster.start_process(
        [*command, 61001, 100 if is_control else 17_000], stdout=subprocess.PIPE
    )
    send_count = int(first_job.stdout.readline())
    result = support.finish_process(
        cluster.start_process([*command, 61002, 1], stderr=subprocess.PIPE, text=True)
    )
    if result.returncode == 0:
        return []
    support.require("ResourceExhaustedError" in result.stderr, result.stderr)
    return [f"beside {send_count} Sends of another user: {result.stderr.splitlines()[-1]}"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
