"""Hosts in network namespaces, joined by a bridge and shaped by the kernel. Needs root."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass

SUBNET = "10.201.0.0/16"
MAX_HOST_COUNT = 1023  # A Linux bridge has no more ports.
QUEUE_COUNT = 8
# A qdisc sees the Ethernet header, but not the checksum (4), the preamble (8) or the gap (12).
FRAMING = "overhead 24 mpu 84"
MAX_WIRE_BYTES = 1538
# Tokens cover this much timer lateness; without them a link runs below its rate.
BURST_US = 250


def get_address(host: int) -> str:
    return f"10.201.{(host + 1) >> 8}.{(host + 1) & 255}"


def get_mac(host: int) -> str:
    return f"02:00:0a:4d:{(host + 1) >> 8:02x}:{(host + 1) & 255:02x}"


def run_batch(tool: str, namespace: str, commands: list[str]) -> None:
    subprocess.run(
        [tool, "-n", namespace, "-batch", "-"],
        input="\n".join(commands) + "\n",
        text=True,
        check=True,
    )


@dataclass(frozen=True)
class Fabric:
    host_count: int
    link_mbps: float
    buffer_bytes: int
    # "tbf": one FIFO of buffer_bytes. "htb": 8 strict-priority FIFOs of buffer_bytes each, chosen
    # by the DSCP's class selector.
    qdisc: str
    prefix: str = f"coflow{os.getpid()}-"

    @property
    def switch_namespace(self) -> str:
        return f"{self.prefix}switch"

    def get_namespace(self, host: int) -> str:
        return f"{self.prefix}{host}"

    def visit_hosts(self, action: Callable[[int], None]) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(action, range(self.host_count)))

    def set_route_options(self, options: str) -> None:
        """Sets the per-route TCP parameters of ip-route(8), such as rto_min, on every host."""
        self.visit_hosts(
            lambda host: run_batch(
                "ip", self.get_namespace(host), [f"route replace {SUBNET} dev eth0 {options}"]
            )
        )

    def count_switch_packets(self) -> tuple[int, int]:
        """Returns the packets that the switch ports have sent and dropped so far."""
        qdiscs = json.loads(
            subprocess.check_output(
                ["tc", "-n", self.switch_namespace, "-json", "-statistics", "qdisc", "show"]
            )
        )
        roots = [qdisc for qdisc in qdiscs if qdisc.get("root")]
        return sum(root["packets"] for root in roots), sum(root["drops"] for root in roots)

    def build_shaper(self, device: str) -> list[str]:
        rate = f"{self.link_mbps}mbit"
        burst = max(2 * MAX_WIRE_BYTES, int(self.link_mbps * BURST_US / 8))
        if self.qdisc == "tbf":
            return [
                f"qdisc add dev {device} root tbf rate {rate} burst {burst} "
                f"limit {self.buffer_bytes} {FRAMING}"
            ]
        ceiling = f"ceil {rate} cburst {burst} quantum {MAX_WIRE_BYTES} {FRAMING}"
        commands = [
            f"qdisc add dev {device} root handle 1: htb default 10",
            f"class add dev {device} parent 1: classid 1:1 htb rate {rate} burst {burst} "
            f"{ceiling}",
        ]
        for queue in range(QUEUE_COUNT):
            # A leaf owns almost no rate, so it borrows from its parent in priority order.
            commands += [
                f"class add dev {device} parent 1:1 classid 1:1{queue} htb rate 1kbit burst 1 "
                f"{ceiling} prio {QUEUE_COUNT - 1 - queue}",
                f"qdisc add dev {device} parent 1:1{queue} bfifo limit {self.buffer_bytes}",
                f"filter add dev {device} parent 1: protocol ip prio 1 u32 "
                f"match ip dsfield {queue << 5:#x} 0xe0 flowid 1:1{queue}",
            ]
        return commands

    def configure_switch(self) -> None:
        links = [
            "link add switch type bridge mcast_snooping 0",
            "link set switch addrgenmode none",
            "link set switch up",
        ]
        for host in range(self.host_count):
            # With gso_max_segs 1, TCP builds no multi-segment packets, and UDP_SEGMENT batches are
            # split before they leave the host. GRO is off on a new veth.
            links += [
                f"link add port{host} gso_max_segs 1 type veth peer name eth0 gso_max_segs 1 "
                f"address {get_mac(host)} netns {self.get_namespace(host)}",
                f"link set port{host} addrgenmode none",
                f"link set port{host} master switch up",
            ]
        run_batch("ip", self.switch_namespace, links)
        hosts = range(self.host_count)
        run_batch(
            "bridge",
            self.switch_namespace,
            [f"fdb replace {get_mac(host)} dev port{host} master static" for host in hosts],
        )
        run_batch(
            "tc",
            self.switch_namespace,
            [command for host in hosts for command in self.build_shaper(f"port{host}")],
        )

    def configure_host(self, host: int) -> None:
        namespace = self.get_namespace(host)
        run_batch(
            "ip",
            namespace,
            [
                "link set lo up",
                "link set eth0 addrgenmode none",
                f"address add {get_address(host)}/16 dev eth0",
                "link set eth0 up",
                *(
                    f"neighbour add {get_address(peer)} lladdr {get_mac(peer)}"
                    " dev eth0 nud permanent"
                    for peer in range(self.host_count)
                    if peer != host
                ),
            ],
        )
        run_batch("tc", namespace, self.build_shaper("eth0"))
        # Runs must not inherit each other's TCP state, and idle connections must stay warm.
        subprocess.run(
            [
                "ip",
                "netns",
                "exec",
                namespace,
                "sysctl",
                "-q",
                "net.ipv4.tcp_no_metrics_save=1",
                "net.ipv4.tcp_slow_start_after_idle=0",
            ],
            check=True,
        )


@contextmanager
def create_namespaces(fabric: Fabric) -> Iterator[None]:
    """Builds the fabric, which has no route out, and deletes it on exit."""
    if not 2 <= fabric.host_count <= MAX_HOST_COUNT:
        raise SystemExit(f"--hosts must be between 2 and {MAX_HOST_COUNT}, got {fabric.host_count}")
    if os.geteuid() != 0:
        raise SystemExit(f"creating network namespaces requires uid 0, got uid {os.geteuid()}")
    created = []
    try:
        for name in [fabric.switch_namespace, *map(fabric.get_namespace, range(fabric.host_count))]:
            subprocess.run(["ip", "netns", "add", name], check=True)
            created.append(name)
        fabric.configure_switch()
        fabric.visit_hosts(fabric.configure_host)
        yield
    finally:
        subprocess.run(
            ["ip", "-force", "-batch", "-"],
            text=True,
            check=False,
            input="".join(f"netns delete {name}\n" for name in created),
        )
