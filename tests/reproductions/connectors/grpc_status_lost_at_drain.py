#!/usr/bin/python3
"""N5: a server's status arrives with its message and details, unless the deadline passes first.

A call with a timeout of 20 s fails after 1 s with 1,000 bytes of details. Meanwhile its host gets
`coflow drain`, and in a second round its daemon gets SIGTERM. The control has neither.
"""

import signal
import subprocess
import time

import support

DETAILS = b"d" * 1000


def check_promise(arguments, pause_seconds=0):
    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    deployment.start_aggregator_bridge(0)
    command = [cluster.program_directory / "coflow", "drain", "--socket"]
    triggers = {
        "drain": lambda: subprocess.run([*command, cluster.get_socket_path(1)], check=True),
        "SIGTERM": cluster.daemons[2].terminate,
    }
    sizes = {}
    for host, (name, trigger) in enumerate(triggers.items(), 1):
        deployment.start_server(host)
        deployment.start_shard_bridge(host)
        deployment.wait_for_shard(host)
        marker_path = cluster.directory / name
        request = {"marker_path": str(marker_path), "seconds": 1, "code": 3}
        stream = deployment.start_gather([[host]], request | {"details": DETAILS.hex()}, timeout=20)
        support.wait_until(marker_path.exists, 10)
        if not arguments.control:
            trigger()
        if pause_seconds:
            deployment.bridges[0].send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            deployment.bridges[0].send_signal(signal.SIGCONT)
        (result,), _ = support.read_gather(stream)
        if result.error.code != request["code"]:
            raise RuntimeError(f"unexpected result: {result}")
        sizes[name] = len(result.error.details)
    return set(sizes.values()) == {len(DETAILS)}, f"bytes of details, of {len(DETAILS)}: {sizes}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
