"""Shared code of the reproductions: a cluster of coflowd processes in private namespaces."""

import argparse
import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path


UDP_PORT = 22000
DSCP_CONTROL, DSCP_BULK, DSCP_DEMOTED = 40, 16, 8
MIN_PAYLOAD_PACKET_BYTES = 1000
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"


class SetupError(Exception):
    """A precondition of the scenario did not hold, so the run has no verdict."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not predicate():
        require(time.monotonic() < deadline, f"timeout of {timeout} s expired: {description}")
        time.sleep(0.01)


def get_address(host_id):
    return f"127.1.{host_id // 200}.{host_id % 200 + 1}"


def get_host_id(packed_address):
    return packed_address[2] * 200 + packed_address[3] - 1


class BackgroundCall:
    """Runs a blocking function on a thread, and records its result or exception."""

    def __init__(self, function, *arguments, **keywords):
        self.result = self.error = self.end_time = None

        def run_function():
            try:
                self.result = function(*arguments, **keywords)
            except Exception as error:
                self.error = error
            self.end_time = time.monotonic()

        self._thread = threading.Thread(target=run_function, daemon=True)
        self._thread.start()

    def wait_for_end(self, timeout):
        self._thread.join(max(timeout, 0))
        return self.end_time is not None

    def describe_result(self):
        if self.end_time is None:
            return "no result"
        return f"{type(self.error).__name__}: {self.error}" if self.error else "success"


class WatchRecorder(BackgroundCall):
    """Records each StatusUpdate of a watch iterator with its time."""

    def __init__(self, iterator):
        self.updates = []
        super().__init__(self._record_updates, iterator)

    def _record_updates(self, iterator):
        for update in iterator:
            self.updates.append((time.monotonic(), update))

    def get_last_status(self):
        return str(self.updates[-1][1].status.value) if self.updates else None

    def print_updates(self, label, start_time):
        for update_time, update in list(self.updates):
            print(
                f"  {label} +{update_time - start_time:6.3f} s: {update.status.value}"
                f" at_risk={update.at_risk} unreachable_host={update.unreachable_host}"
                f" miss_reason={update.miss_reason and update.miss_reason.value}"
            )
        if self.error:
            print(f"  {label} +{self.end_time - start_time:6.3f} s: {self.describe_result()}")


class Cluster:
    """Each host has its own loopback address, so nftables can partition any pair."""

    def __init__(self, build_directory, directory, host_ids, settings=()):
        import coflow

        self._coflow = coflow
        self.build_directory = build_directory
        self.directory = directory
        self.host_ids = list(host_ids)
        self.settings = list(settings)
        self.cluster_files = {}  # By host id; overrides the shared cluster.toml.
        self.processes = {}
        self._clients = []
        self._boot_options = {}
        key_command = [build_directory / "bin/coflow", "key", "generate", directory / "cluster.key"]
        subprocess.run(key_command, check=True, capture_output=True)
        self.write_cluster_file()
        self._run_nft(
            "flush ruleset\n"
            "table ip faults {\n set blocked { type ipv4_addr . ipv4_addr; }\n"
            " chain input { type filter hook input priority 0;"
            " ip saddr . ip daddr @blocked drop; }\n}\n"
        )

    def _run_nft(self, script):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def write_cluster_file(self):
        lines = list(self.settings)
        for host_id in self.host_ids:
            lines += ["[[hosts]]", f"id = {host_id}", f'name = "host{host_id}"']
            lines += [f'address = "{get_address(host_id)}:{UDP_PORT}"']
            lines += [f'data_directory = "data{host_id}"', f'socket_path = "host{host_id}.sock"']
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")

    def get_socket_path(self, host_id):
        return str(self.directory / f"host{host_id}.sock")

    def get_data_directory(self, host_id):
        return self.directory / f"data{host_id}"

    def read_log(self, host_id):
        return (self.directory / f"host{host_id}.log").read_text()

    def spawn_daemon(self, host_id):
        command = [self.build_directory / "bin/coflowd", "--host", str(host_id)]
        command += ["--cluster", self.cluster_files.get(host_id, self.directory / "cluster.toml")]
        if host_id in self._boot_options:
            boot_id_path, clock_offset = self._boot_options[host_id]
            script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            prefix = ["unshare", "--mount", "--time", f"--monotonic={clock_offset}"]
            command = [*prefix, "sh", "-c", script, boot_id_path, *command]
        with (self.directory / f"host{host_id}.log").open("a") as log:
            self.processes[host_id] = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_for_daemon(self, host_id):
        def accepts_clients():
            if self.processes[host_id].poll() is not None:
                raise SetupError(f"host {host_id} exited: {self.read_log(host_id)[-500:]}")
            with contextlib.suppress(self._coflow.UnavailableError):
                self._coflow.Client(self.get_socket_path(host_id)).close()
                return True

        wait_until(accepts_clients, 60, f"host {host_id} accepts clients")

    def start_hosts(self, host_ids):
        for host_id in host_ids:
            self.spawn_daemon(host_id)
        for host_id in host_ids:
            self.wait_for_daemon(host_id)

    def start_cluster(self):
        self.start_hosts(self.host_ids)
        self.wait_for_catch_up(self.host_ids)

    def wait_for_catch_up(self, host_ids):
        for host_id in host_ids:
            wait_until(
                lambda: self.get_metrics(host_id)["catching_up"] == 0,
                60,
                f"host {host_id} has caught up",
            )

    def wait_for_health(self):
        def is_cluster_healthy():
            gauge_names = ("unrepaired_flows", "lagging_witnesses", "catching_up")
            metrics = [self.get_metrics(host_id) for host_id in self.host_ids]
            return not any(values[name] for values in metrics for name in gauge_names)

        wait_until(is_cluster_healthy, 40, "the gauges of O5 are 0 on each host")

    def transfer_flow(self, coflow_id, sender_id, receiver_id, payload):
        """Completes a coflow of one flow that `receiver_id` leads, and returns its spec."""
        receiver, sender = self.connect_client(receiver_id), self.connect_client(sender_id)
        flows = [self._coflow.ExpectedFlow(0, receiver_id, sender_id)]
        spec = receiver.create_spec(coflow_id, flows, timeout=5)
        receiver.open(spec, flows)
        sender.send(spec, 0, payload, receiver_id).wait(30)
        return spec

    def kill_host(self, host_id, signal_number=signal.SIGKILL):
        process = self.processes.pop(host_id)
        process.send_signal(signal_number)
        return process.wait(60)

    def change_boot(self, host_id, clock_offset=1000):
        """Gives later starts another kernel boot id and CLOCK_MONOTONIC, as after a reboot."""
        path = self.directory / f"boot_id.{uuid.uuid4()}"
        path.write_text(f"{uuid.uuid4()}\n")
        self._boot_options[host_id] = (path, clock_offset)

    def connect_client(self, host_id):
        self._clients.append(self._coflow.Client(self.get_socket_path(host_id)))
        return self._clients[-1]

    def run_cli(self, host_id, *arguments, timeout=120):
        command = [self.build_directory / "bin/coflow", *arguments]
        environment = {**os.environ, "COFLOW_SOCKET": self.get_socket_path(host_id)}
        return subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=timeout
        )

    def get_metrics(self, host_id):
        result = self.run_cli(host_id, "metrics", "--json")
        require(result.returncode == 0, f"coflow metrics failed: {result.stdout}{result.stderr}")
        return json.loads(result.stdout)["node"]

    def set_membership(self, host_ids):
        """Rewrites the cluster file, and reloads each running host."""
        self.host_ids = list(host_ids)
        self.write_cluster_file()
        for host_id in self.processes:
            result = self.run_cli(host_id, "reload")
            require(result.returncode == 0, f"reload of host {host_id}: {result.stderr}")

    def block_pairs(self, pairs):
        """Drops each datagram whose (source, destination) host ids are in `pairs`."""
        elements = ", ".join(f"{get_address(a)} . {get_address(b)}" for a, b in pairs if a != b)
        self._run_nft(f"add element ip faults blocked {{ {elements} }}\n")

    def unblock_pairs(self, pairs):
        elements = ", ".join(f"{get_address(a)} . {get_address(b)}" for a, b in pairs if a != b)
        self._run_nft(f"delete element ip faults blocked {{ {elements} }}\n")

    def partition_hosts(self, first_ids, second_ids):
        pairs = [(first, second) for first in first_ids for second in second_ids]
        self.block_pairs(pairs + [(second, first) for first, second in pairs])

    def isolate_host(self, host_id):
        self.partition_hosts([host_id], self.host_ids)

    def heal_partitions(self):
        """Returns a time at which the partitions had already healed."""
        self._run_nft("flush set ip faults blocked\n")
        return time.monotonic()

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        self.processes.clear()
        for client in self._clients:
            client.close(timeout=0)
        self._clients.clear()


class PayloadCapture:
    """Records (time, source host, destination host, DSCP) of each payload datagram.

    Datagrams below MIN_PAYLOAD_PACKET_BYTES are ignored, because queue probes have a payload DSCP.
    """

    def __init__(self):
        self.packets = []
        self._is_running = True
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        # Classic BPF: returns the 20-byte IP header unless the TOS byte is that of control.
        program = [(0x30, 0, 0, 1), (0x15, 1, 0, DSCP_CONTROL << 2), (6, 0, 0, 20), (6, 0, 0, 0)]
        buffer = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in program))
        so_attach_filter, so_rcvbufforce, so_timestampns = 26, 33, 35
        descriptor = struct.pack("HL", len(program), ctypes.addressof(buffer))
        self._socket.setsockopt(socket.SOL_SOCKET, so_attach_filter, descriptor)
        self._socket.setsockopt(socket.SOL_SOCKET, so_rcvbufforce, 64 << 20)
        self._socket.setsockopt(socket.SOL_SOCKET, so_timestampns, 1)
        self._socket.bind(("lo", 0x0800))
        self._socket.settimeout(0.1)
        self._clock_offset = time.time() - time.monotonic()
        self._thread = threading.Thread(target=self._read_packets, daemon=True)
        self._thread.start()

    def _read_packets(self):
        while self._is_running:
            with contextlib.suppress(TimeoutError):
                header, ancillary, _, _ = self._socket.recvmsg(20, 64)
                packet_bytes = int.from_bytes(header[2:4], "big")
                if header[9] == socket.IPPROTO_UDP and packet_bytes >= MIN_PAYLOAD_PACKET_BYTES:
                    seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
                    packet_time = seconds + nanoseconds / 1e9 - self._clock_offset
                    source, destination = get_host_id(header[12:16]), get_host_id(header[16:20])
                    self.packets.append((packet_time, source, destination, header[1] >> 2))

    def close(self):
        self._is_running = False
        self._thread.join()
        self._socket.close()


class Context:
    def __init__(self, options, directory):
        self.options = options
        self.is_control = options.control
        self._directory = directory
        self._clusters = []

    def create_cluster(self, host_ids, settings=()):
        directory = self._directory / str(len(self._clusters))
        directory.mkdir()
        self._clusters.append(Cluster(self.options.build_directory, directory, host_ids, settings))
        return self._clusters[-1]

    def close(self):
        for cluster in self._clusters:
            cluster.close()
            if self.options.print_logs:
                for path in sorted(cluster.directory.glob("host*.log")):
                    print(f"--- {path.name}\n{path.read_text()[-3000:]}", end="")


def run_reproduction(description, run_scenario, add_arguments=None):
    """`run_scenario(context)` returns (promise_holds, verdict_text)."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--print-logs", action="store_true", help="print the daemons' logs")
    if add_arguments:
        add_arguments(parser)
    options = parser.parse_args()
    options.build_directory = options.build_directory.resolve()
    if NAMESPACE_VARIABLE not in os.environ:
        if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            print("COULD NOT RUN: unshare --net --mount failed")
            sys.exit(2)
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.path.insert(0, str(options.build_directory / "python"))
    directory = Path(tempfile.mkdtemp(prefix="coflow-"))
    context = Context(options, directory)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        promise_holds, text = run_scenario(context)
        exit_status, verdict = (0, f"HOLDS: {text}") if promise_holds else (1, f"BROKEN: {text}")
    except BaseException as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        exit_status, verdict = 2, f"COULD NOT RUN: {error!r}"
    context.close()
    shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_status)
