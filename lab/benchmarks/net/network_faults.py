#!/usr/bin/python3
"""Runs real daemons against faults of the host's network stack, and prints what happens.

Needs root. Each case runs in a network and mount namespace of its own, without any outside route:

    PYTHONPATH=build/python lab/benchmarks/net/network_faults.py build/bin [CASE...]
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import coflow

Result = dict[str, object]
QUERY_FLOW_COUNT = 40
DEAD_HOST_COUNT = 48


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


class Cluster:
    def __init__(self, bin_directory: Path, stack: ExitStack) -> None:
        self.bin_directory = bin_directory
        self.stack = stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.daemons: list[subprocess.Popen[bytes]] = []
        self.next_coflow_id = 0
        self.run_cli("key", "generate", str(self.directory / "cluster.key"))

    def run_cli(self, *arguments: str) -> str:
        command = [self.bin_directory / "coflow", *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout

    def replace_file(self, path: str, text: str) -> Path:
        replacement = self.directory / Path(path).name
        replacement.write_text(text)
        subprocess.run(["mount", "--bind", replacement, path], check=True)
        return replacement

    def start_daemon(self, host: int, addresses: list[str], settings: str = "") -> coflow.Client:
        stem = self.directory / str(len(self.daemons))
        text = f'data_directory = "{stem}.data"\nsocket_path = "{stem}.sock"\n{settings}\n'
        for index, address in enumerate(addresses):
            text += f'[[hosts]]\nid = {index}\nname = "h{index}"\naddress = "{address}"\n'
        stem.with_suffix(".toml").write_text(text)
        daemon = subprocess.Popen(
            [self.bin_directory / "coflowd", "--cluster", f"{stem}.toml", "--host", str(host)],
            stderr=self.stack.enter_context(stem.with_suffix(".log").open("w")),
        )
        self.daemons.append(daemon)
        self.stack.callback(daemon.wait)
        self.stack.callback(daemon.kill)
        while daemon.poll() is None:
            try:
                return self.stack.enter_context(coflow.Client(f"{stem}.sock"))
            except coflow.UnavailableError:
                time.sleep(0.02)
        raise SystemExit(stem.with_suffix(".log").read_text())

    def count_log_lines(self, text: str) -> list[int]:
        return [path.read_text().count(text) for path in sorted(self.directory.glob("*.log"))]

    def run_doctor(self, daemon_index: int) -> dict[str, str]:
        output = self.run_cli(
            "doctor", "--socket", f"{self.directory}/{daemon_index}.sock", "--json"
        )
        findings = json.loads(output)["findings"]
        return {entry["check"]: entry["message"] for entry in findings if entry["severity"] != "ok"}

    def start_coflow(
        self, lead: coflow.Client, sender: coflow.Client, receivers: list[int]
    ) -> coflow.Spec:
        self.next_coflow_id += 1
        flows = [coflow.ExpectedFlow(index, host) for index, host in enumerate(receivers)]
        spec = lead.create_spec(self.next_coflow_id, flows, timeout=0.1)
        lead.open(spec, flows)
        for index, host in enumerate(receivers):
            sender.send(spec, index, bytes(2000), host)
        return spec

    def run_query(self, lead: coflow.Client, sender: coflow.Client) -> bool:
        spec = self.start_coflow(lead, sender, [lead.host_id] * QUERY_FLOW_COUNT)
        is_complete = lead.wait(spec).status == "complete"
        lead.release_lazily(spec)
        return is_complete


def measure_dead_hosts(cluster: Cluster) -> Result:
    """Host 1 also sends to hosts that never answer ARP, with Linux's default buffer limit."""
    run_commands(
        "ip link add eth0 type veth peer name void",
        "ip address add 10.201.0.1/24 dev eth0",
        "ip link set eth0 up",
        "ip link set void up",
    )
    # The hosts after 0 and 1 are their witnesses.
    live_count = 6
    dead_hosts = list(range(live_count, live_count + DEAD_HOST_COUNT))
    addresses = [f"10.201.0.1:{7400 + host}" for host in range(live_count)]
    addresses += [f"10.201.0.{host}:7400" for host in dead_hosts]
    lead, sender, *_ = [
        cluster.start_daemon(host, addresses, "socket_buffer_bytes = 212992")
        for host in range(live_count)
    ]
    blocked_s, outcomes = 0.0, []
    end = time.monotonic() + 9
    while (start := time.monotonic()) < end:
        if len(outcomes) % 10 == 0:
            cluster.start_coflow(sender, sender, dead_hosts)
        outcomes.append(cluster.run_query(lead, sender))
        blocked_s += 0 if outcomes[-1] else time.monotonic() - start
        time.sleep(max(0, start + 0.01 - time.monotonic()))
    return {"queries": len(outcomes), "on_time": sum(outcomes), "blocked_s": round(blocked_s, 1)}


def measure_silent_resolver(cluster: Cluster) -> Result:
    resolver = cluster.stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    resolver.bind(("127.0.0.1", 53))
    cluster.replace_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")
    start = time.monotonic()
    cluster.start_daemon(0, [f"h{host}.test:7400" for host in range(32)])
    ready = time.monotonic()
    cluster.daemons[0].terminate()
    cluster.daemons[0].wait()
    return {"start_s": round(ready - start, 2), "stop_s": round(time.monotonic() - ready, 2)}


def measure_late_names(cluster: Cluster) -> Result:
    """Neither host's name resolves until both have given up their handshakes."""
    hosts_file = cluster.replace_file("/etc/hosts", "")
    cluster.replace_file("/etc/resolv.conf", "nameserver 127.0.0.1\n")
    lead, sender = [cluster.start_daemon(host, ["a.test:7400", "b.test:7401"]) for host in range(2)]
    time.sleep(4)
    hosts_file.write_text("127.0.1.1 a.test\n127.0.1.2 b.test\n")
    return {"on_time_of_30": sum(cluster.run_query(lead, sender) for _ in range(30))}


def measure_qdisc_drops(cluster: Cluster) -> Result:
    run_commands("tc qdisc add dev lo root tbf rate 1mbit burst 70000 limit 3000")
    lead, sender = [
        cluster.start_daemon(host, ["127.0.0.1:7400", "127.0.0.1:7401"]) for host in range(2)
    ]
    for _ in range(3):
        cluster.run_query(lead, sender)
    run_commands("tc qdisc delete dev lo root")
    return {"doctor": cluster.run_doctor(1)}


def measure_ipv6(cluster: Cluster) -> Result:
    run_commands("ip link set lo mtu 1500")
    lead, sender = [cluster.start_daemon(host, ["[::1]:7400", "[::1]:7401"]) for host in range(2)]
    return {
        "on_time_of_30": sum(cluster.run_query(lead, sender) for _ in range(30)),
        "doctor": cluster.run_doctor(0),
    }


def measure_duplicate_id(cluster: Cluster) -> Result:
    lead, first = [
        cluster.start_daemon(host, ["127.0.0.1:7400", "127.0.0.1:7401"]) for host in range(2)
    ]
    second = cluster.start_daemon(1, ["127.0.0.1:7400", "127.0.0.1:7402"])
    for sender in (first, second, first, second):
        cluster.run_query(lead, sender)
    return {
        "warnings": cluster.count_log_lines("two running nodes"),
        "doctor": cluster.run_doctor(0),
    }


CASES: dict[str, Callable[[Cluster], Result]] = {
    "dead-hosts": measure_dead_hosts,
    "silent-resolver": measure_silent_resolver,
    "late-names": measure_late_names,
    "qdisc-drops": measure_qdisc_drops,
    "ipv6": measure_ipv6,
    "duplicate-id": measure_duplicate_id,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    arguments = parser.parse_args()
    for case in arguments.cases:
        if os.getpid() != 1:  # Inside the namespaces this process is the first.
            unshare = ["unshare", "--net", "--mount-proc", "--pid", "--kill-child"]
            subprocess.run([*unshare, sys.executable, __file__, arguments.bin_directory, case])
            continue
        if [name for _, name in socket.if_nameindex() if name.startswith("e")]:
            parser.error("process 1 has an Ethernet interface; start the script from a shell")
        run_commands("ip link set lo up")
        with ExitStack() as stack:
            result = CASES[case](Cluster(arguments.bin_directory, stack))
            print(json.dumps({"case": case, **result}), flush=True)


if __name__ == "__main__":
    main()
