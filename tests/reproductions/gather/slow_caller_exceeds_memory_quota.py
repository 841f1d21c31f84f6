#!/usr/bin/python3
"""R4: the replies that a slow caller leaves unread take a host far above memory_quota_bytes.

This is roles_exceed_memory_quota.py with a caller that pauses for 4 s during its gather.
"""

import functools
import os
import subprocess

import roles_exceed_memory_quota
import support


def run_paused_gather(client, request):
    gather = client.gather(support.SERVICE, 4 * list(range(2, 10)), request, timeout=30)
    subprocess.run(f"kill -STOP {os.getpid()}; sleep 4; kill -CONT {os.getpid()}", shell=True)
    if (status := gather.wait().status) != "complete":
        raise support.SetupError(f"the paused gather is {status}")


support.run_reproduction(
    functools.partial(roles_exceed_memory_quota.check_promise, run_gather=run_paused_gather),
    __doc__,
)
