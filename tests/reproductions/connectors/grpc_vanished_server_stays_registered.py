#!/usr/bin/python3
"""N6, N11: a bridge registers its shards and version only while the server accepts connections.

Shard 40 has version v1 on one host and v2 on another. The server of v2 runs in a network namespace
of its own, like a virtual machine on its bridge's host. It loses its link and is killed, so no FIN
or RST reaches the bridge. 30 s later, gathers that name no version must all use v1. In the control
the server is killed while its link is up.
"""

import subprocess
import sys
import time

import support

SHARD_ID = 40
BRIDGE_ADDRESS, SERVER_ADDRESS = "192.0.2.1", "192.0.2.2"
DETECTION_SECONDS = 30
GATHER_COUNT = 20
SERVER_SOURCE = r"""
import concurrent.futures, grpc

methods = {"Search": grpc.unary_unary_rpc_method_handler(lambda payload, context: payload)}
server = grpc.server(
    concurrent.futures.ThreadPoolExecutor(4),
    handlers=[grpc.method_handlers_generic_handler("test.Index", methods)],
)
server.add_insecure_port("0.0.0.0:50051")
server.start()
print("started", flush=True)
server.wait_for_termination()
"""


def start_guest_server(cluster):
    """Returns the process, and a function that runs `ip` in its namespace."""
    command = ["unshare", "--net", sys.executable, "-c", SERVER_SOURCE]
    server = cluster.start_process("guest", command)
    support.wait_until(lambda: "started" in cluster.read_log("guest"), 30, "the guest has started")

    def run_ip(line, is_guest=False):
        prefix = ["nsenter", f"--target={server.pid}", "--net"] if is_guest else []
        subprocess.run([*prefix, "ip", *line.split()], check=True)

    # The address is on a bridge device, so it outlasts the guest's namespace.
    run_ip("link add switch type bridge")
    run_ip(f"address add {BRIDGE_ADDRESS}/24 dev switch")
    run_ip(f"link add port type veth peer name guest netns {server.pid}")
    run_ip("link set port master switch up")
    run_ip("link set switch up")
    run_ip(f"address add {SERVER_ADDRESS}/24 dev guest", is_guest=True)
    run_ip("link set guest up", is_guest=True)
    return server, run_ip


def check_promise(arguments):
    cluster = support.Cluster(arguments)
    deployment = support.GrpcDeployment(cluster)
    deployment.start_server(1)
    deployment.start_shard_bridge(1, f"--shard-ids={SHARD_ID}", "--service-version=v1")
    guest_server, run_ip = start_guest_server(cluster)
    flags = ["--service=search", f"--backend={SERVER_ADDRESS}:50051", "--concurrency=4"]
    support.start_bridge(cluster, 2, *flags, f"--shard-ids={SHARD_ID}", "--service-version=v2")
    deployment.start_aggregator_bridge(0)

    def run_gather(**fields):
        request = deployment.messages.GatherRequest(
            service="search",
            method=support.GRPC_METHOD,
            request=b"{}",
            shards=[{"id": SHARD_ID}],
            timeout_us=1_000_000,
            **fields,
        )
        return support.read_gather(deployment.stub.Gather(request, timeout=10))[1]

    for host, version in (1, "v1"), (2, "v2"):
        support.wait_until(
            lambda: "event=serving" in cluster.read_log(f"bridge{host}"), 30, version
        )
        support.wait_until(lambda: run_gather(version=version).reply_count, 30, f"{version} serves")
    if not arguments.control:
        run_ip("link set guest down", is_guest=True)
    guest_server.kill()
    end_time = time.monotonic() + DETECTION_SECONDS
    while time.monotonic() < end_time:
        run_gather()
        time.sleep(0.2)
    updates = [run_gather() for _ in range(GATHER_COUNT)]
    miss_reasons = [
        update.MissReason.Name(update.miss_reason) for update in updates if update.reply_count == 0
    ]
    is_unregistered = "backend_unreachable" in cluster.read_log("bridge2")
    return not miss_reasons, (
        f"{DETECTION_SECONDS} s after the crash, {len(miss_reasons)} of {GATHER_COUNT} gathers had "
        f"no reply, for the reasons {set(miss_reasons)}; v2 was unregistered: {is_unregistered}"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
