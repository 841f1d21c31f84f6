"""Shared code of the reproductions of slow, lost and failing calls: servers and callers."""

import collections
import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

from field.support import Cluster, SetupError, run_command, run_reproduction  # noqa: E402, F401

SERVICE = "search"

# Replies with the request, whose fields say what else to do. After SIGUSR1 no handler returns.
SERVER_SOURCE = """
import json, os, signal, sys, threading, time
import coflow

is_stalled = threading.Event()
signal.signal(signal.SIGUSR1, lambda *_: is_stalled.set())

def handle_request(request):
    options = json.loads(request.payload)
    if options.get("crash"):
        os.kill(os.getpid(), signal.SIGKILL)
    if "error" in options:
        raise getattr(coflow, options["error"])("injected error")
    time.sleep(1000 if is_stalled.is_set() else options.get("handler_time", 0))
    return request.payload

clients = [coflow.Client(socket_path) for socket_path in sys.argv[1:]]
for client in clients:
    client.serve("search", handle_request, thread_count=16)
print("ready", flush=True)
while True:
    signal.pause()
"""


def start_server(
    cluster: Any, hosts: Iterable[int], source: str = SERVER_SOURCE
) -> "subprocess.Popen[bytes]":
    """Runs `source` with the sockets of `hosts`, and returns once it has printed a line."""
    command = [sys.executable, "-B", "-c", source, *map(cluster.get_socket_path, hosts)]
    environment = {"PYTHONPATH": f"{cluster.build_directory}/python"}
    process = subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
    cluster.processes.append(process)
    if not process.stdout or not process.stdout.readline():
        raise SetupError("a server exited at its start")
    return process


def stall_server(process: "subprocess.Popen[bytes]") -> None:
    process.send_signal(signal.SIGUSR1)


def run_gathers(
    cluster: Any,
    shards: list[list[int]],
    timeout: float,
    count: int,
    rate: float = 50,
    lead: int = 0,
    **options: Any,
) -> int:
    """Starts `count` gathers at `rate` a second. Returns how many complete with the right bytes."""
    request = json.dumps(options).encode()
    client = cluster.get_client(lead)
    gathers: collections.deque[Any] = collections.deque()
    start_time = time.monotonic()
    for index in range(count):
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
        gathers.append(client.gather(SERVICE, shards, request, timeout=timeout))
    complete_gathers = [gather for gather in gathers if gather.wait().status == "complete"]
    if any(reply.payload != request for gather in complete_gathers for reply in gather):
        raise SetupError("a reply has other bytes than its handler returned")
    return len(complete_gathers)


def sum_metric(cluster: Any, hosts: Iterable[int], name: str) -> int:
    return sum(cluster.get_metrics(host)["node"].get(name, 0) for host in hosts)
