#!/usr/bin/python3
"""S8 (K2124): Read reports a release that only the receiver's disk has, and its loss undoes it.

Host 0 has the flow of a complete coflow, and is cut off. The job's Release fails as not durable
yet, and the job calls Read. The host's disk is then replaced with an empty one, and the partition
heals. Read may return the flow only if it has not reported its release.

--control leaves the partition out.
"""

import contextlib
import signal
import subprocess

from support import FIRST_PORT, run_scenario

HOSTS = range(5)
RECEIVER, SENDER = 0, 1


def isolate_host(host: int) -> None:
    rules = f"""table inet partition {{ chain input {{ type filter hook input priority 0;
        udp dport {FIRST_PORT + host} drop; udp sport {FIRST_PORT + host} drop; }}; }}"""
    subprocess.run(["nft", rules], check=True)


def check_release(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    cluster.require_repair()

    if not options.control:
        isolate_host(RECEIVER)
    with contextlib.suppress(coflow.UnavailableError):
        cluster.get_client(RECEIVER).release(spec)
        print("Release has succeeded")
    first_error = cluster.check_flow(RECEIVER, spec, payload)
    print(f"Read before the loss of the disk: {first_error or 'delivered'}")

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    if not options.control:
        subprocess.run(["nft", "delete table inet partition"], check=True)
    cluster.start_host(RECEIVER)
    cluster.require_repair()
    second_error = cluster.check_flow(RECEIVER, spec, payload)
    print(f"Read after it: {second_error or 'delivered'}")
    if (first_error or "").startswith("NotFoundError") and second_error is None:
        return "Read has reported the release, and now returns the flow"
    return None


run_scenario(check_release, __doc__)
