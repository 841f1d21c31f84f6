"""The daemons and the processes of run_search.py."""

import contextlib
import json
import pathlib
import random
import socket
import struct
import subprocess
import sys
import time
from typing import Any

import coflow

ZONE_COUNT = 3
START_TIMEOUT = 120
# From src/ipc: the frame types, the protocol's version and an AdminCommand.
HELLO_FRAME, ADMIN_REQUEST_FRAME, ADMIN_REPLY_FRAME = 1, 4, 5
PROTOCOL_VERSION = 3
SET_IMPAIRMENTS = 5
joiner_zones: dict[int, int] = {}  # By host id.


def get_zone(host: int) -> int:
    return joiner_zones.get(host, host % ZONE_COUNT)


def encode_varint(value: int) -> bytes:
    return (
        bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)
    )


def exchange_frame(stream: Any, frame_type: int, body: bytes) -> int:
    """Returns the type of the daemon's response."""
    stream.write(struct.pack("<IB", len(body), frame_type) + body)
    stream.flush()
    size, response_type = struct.unpack("<IB", stream.read(5))
    stream.read(size)
    return int(response_type)


class Process:
    """One search_process.py. `options` follows its updates."""

    def __init__(self, role: str, host: int, socket_path: str, options: dict[str, Any]) -> None:
        self.host = host
        self.options = options
        script = pathlib.Path(__file__).with_name("search_process.py")
        self._command = [sys.executable, "-B", str(script), role, socket_path]
        self.start()

    def start(self) -> None:
        command = [*self._command, json.dumps(self.options)]
        pipe = subprocess.PIPE
        self.popen: Any = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)

    def wait_until_ready(self) -> None:
        if self.popen.stdout.readline() != "ready\n":
            raise RuntimeError(f"the process with {self.options} on host {self.host} has exited")

    def start_update(self, **update: Any) -> None:
        self.options |= update
        print(json.dumps(update), file=self.popen.stdin, flush=True)

    def update(self, **update: Any) -> None:
        self.start_update(**update)
        self.wait_until_ready()

    def stop(self) -> None:
        self.popen.communicate()

    def kill(self) -> None:
        self.popen.kill()
        self.popen.wait()


class Fleet(contextlib.ExitStack):
    """Host i is in zone i modulo 3, and has an address in 127.N.ZONE.0/24."""

    def __init__(self, bin_directory: pathlib.Path, directory: pathlib.Path, host_count: int):
        super().__init__()
        self._bin_directory = bin_directory
        self._directory = directory
        self._network = f"127.{random.SystemRandom().randint(1, 250)}"
        self._addresses: list[str] = []
        self.host_count = host_count
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}

    def _find_address(self, host: int) -> str:
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind((f"{self._network}.{get_zone(host)}.{1 + host // ZONE_COUNT}", 0))
            return "{}:{}".format(*udp_socket.getsockname())

    def get_socket_path(self, host: int) -> str:
        return str(self._directory / f"{host}.sock")

    def start_daemons(self, has_zones: bool = True, is_shaped: bool = False) -> None:
        key_file = self._directory / "cluster.key"
        command = [self._bin_directory / "coflow", "key", "generate", key_file]
        subprocess.run(command, check=True, capture_output=True)
        lines = ["link_mbps = 1000", "[shaping]", "enabled = true"] if is_shaped else []
        for host in range(self.host_count):
            lines += ["[[hosts]]", f"id = {host}", f'name = "host{host}"']
            self._addresses.append(self._find_address(host))
            lines += [f'address = "{self._addresses[host]}"']
            lines += [f'zone = "zone{get_zone(host)}"'] if has_zones else []
            lines += [f'data_directory = "data{host}"']
            lines += [f'socket_path = "{self.get_socket_path(host)}"']
        (self._directory / "cluster.toml").write_text("\n".join(lines))
        for host in range(self.host_count):
            self.start_daemon(host)
        for host in range(self.host_count):
            self.connect(host).close()

    def start_daemon(self, host: int) -> None:
        arguments = ["--cluster", str(self._directory / "cluster.toml"), "--host", str(host)]
        if host >= self.host_count:
            arguments = ["--join", self._addresses[0], "--zone", f"zone{get_zone(host)}"]
            arguments += ["--key-file", str(self._directory / "cluster.key")]
            arguments += ["--bind-address", self._find_address(host)]
            arguments += ["--socket", self.get_socket_path(host)]
        with (self._directory / f"{host}.log").open("a") as log:
            daemon = subprocess.Popen([self._bin_directory / "coflowd", *arguments], stderr=log)
        self.daemons[host] = self.enter_context(daemon)
        self.callback(daemon.kill)

    def join_host(self, zone: int) -> int:
        """Starts a daemon that is in no cluster file. The result is its index, and not its id."""
        host = max(self.daemons) + 1
        host += (zone - host) % ZONE_COUNT
        self.start_daemon(host)
        with self.connect(host) as client:
            joiner_zones[client.host_id] = zone
        return host

    def set_impairments(self, host: int, **impairments: Any) -> None:
        """Takes the keys of docs/test-fabric.md. The host must be in a shaped cluster file."""
        text = json.dumps(impairments).encode()
        with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rwb") as stream:
            connection.connect(self.get_socket_path(host))
            exchange_frame(stream, HELLO_FRAME, bytes([PROTOCOL_VERSION]))
            request = bytes([1, SET_IMPAIRMENTS]) + encode_varint(len(text)) + text
            if exchange_frame(stream, ADMIN_REQUEST_FRAME, request) != ADMIN_REPLY_FRAME:
                raise RuntimeError(f"host {host} has refused the impairments {impairments}")

    def connect(self, host: int) -> coflow.Client:
        deadline = time.monotonic() + START_TIMEOUT
        while True:
            try:
                return coflow.Client(self.get_socket_path(host))
            except coflow.UnavailableError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.01)

    def start_process(self, role: str, host: int, **options: Any) -> Process:
        process = Process(role, host, self.get_socket_path(host), options)
        self.callback(process.kill)
        return process
