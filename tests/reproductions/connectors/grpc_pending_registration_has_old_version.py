#!/usr/bin/python3
"""S2 and N11: an update that is written while the server is down applies to the next registration.

While the shard's daemon is paused, its server restarts once with the same version. It then stops,
the bridge gets an update with the next version, and a server of that version starts. When the
daemon continues, no gather may get a reply of another version than it reports. The control leaves
the first restart out.
"""

import concurrent.futures
import json
import os
import signal
import sys
import threading
import time

import support

ROUND_COUNT = 8
CALLER_COUNT = 6


def check_promise(arguments):
    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    port, updates_path = deployment.get_server_port(1), cluster.directory / "updates"
    os.mkfifo(updates_path)

    def start_server(version):
        command = [sys.executable, "-c", support._GRPC_SERVER_SOURCE, f"127.0.0.1:{port}"]
        server = cluster.start_process("server", [*command, version, "4"])
        support.wait_until(lambda: support.is_listening(port))
        time.sleep(0.3)
        return server

    def stop_server(server):
        server.terminate()
        server.wait()
        time.sleep(0.3)

    server = start_server("v0")
    flags = ["--shard-ids=1", "--service-version=v0", f"--updates={updates_path}"]
    deployment.start_shard_bridge(1, *flags, concurrency=4)
    deployment.start_aggregator_bridge(0)
    is_done, outcomes = threading.Event(), []

    def run_gathers():
        request = deployment.messages.GatherRequest(
            service="search",
            method=support.GRPC_METHOD,
            request=b"{}",
            shards=[{"id": 1}],
            timeout_us=5_000_000,
        )
        while not is_done.wait(0.002):
            results, update = support.read_gather(deployment.stub.Gather(request))
            if update.status == update.STATUS_COMPLETE:
                outcomes.append((update.version, json.loads(results[0].reply)["name"]))

    with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as executor:
        callers = [executor.submit(run_gathers) for _ in range(CALLER_COUNT)]
        try:
            for index in range(ROUND_COUNT):
                support.wait_until(lambda: (f"v{index}",) * 2 in outcomes)
                cluster.daemons[1].send_signal(signal.SIGSTOP)
                if not arguments.control:
                    stop_server(server)
                    server = start_server(f"v{index}")
                stop_server(server)
                updates_path.write_text(f"version=v{index + 1}\n")
                time.sleep(0.1)
                server = start_server(f"v{index + 1}")
                cluster.daemons[1].send_signal(signal.SIGCONT)
            support.wait_until(lambda: (f"v{ROUND_COUNT}",) * 2 in outcomes)
        finally:
            is_done.set()
    for caller in callers:
        caller.result()
    wrong = [(version, name) for version, name in outcomes if version != name]
    return not wrong, (
        f"{len(wrong)} of {len(outcomes)} complete gathers have the reply of another version: "
        f"{sorted(set(wrong))}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
