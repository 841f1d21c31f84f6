"""Shared code of the store's reproduction scripts: namespaces, disks, a cluster and a log parser."""

import argparse
import contextlib
import ctypes
import dataclasses
import fcntl
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback

KIB = 1 << 10
MIB = 1 << 20
CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_NO_LOG_FLUSH = 2
FIRST_PORT = 23000
HEALTH_GAUGES = ("unrepaired_flows", "lagging_witnesses", "catching_up")


class SetupError(Exception):
    """The scenario could not reach its trigger."""


def run_command(*command):
    result = subprocess.run([str(part) for part in command], capture_output=True, text=True)
    if result.returncode != 0:
        raise SetupError(f"{command} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def log_step(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(predicate, timeout, interval=0.1):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def generate_payload(seed, size):
    return random.Random(seed).randbytes(size)


def count_sent_datagrams():
    lines = pathlib.Path("/proc/self/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Udp:"))
    return int(values[names.index("OutDatagrams")])


def fill_disk(path):
    """Extends the file at `path` until its file system is full."""
    with open(path, "ab") as file:
        for size in (16 * MIB, MIB, 4 * KIB):
            with contextlib.suppress(OSError):
                for _ in range(10_000):
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


class Disk:
    """A file system in an image file on a loop device."""

    def __init__(self, directory, file_system_type, size, *mkfs_arguments):
        self.path = directory
        self.image = directory.with_suffix(".image")
        self.path.mkdir()
        with open(self.image, "wb") as file:
            file.truncate(size)
        run_command(f"mkfs.{file_system_type}", "-q", *mkfs_arguments, self.image)
        self.mount()

    def mount(self):
        run_command("mount", "-o", "loop", self.image, self.path)

    def unmount(self):
        is_unmounted = wait_until(
            lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, 20
        )
        if not is_unmounted:
            raise SetupError(f"cannot unmount {self.path} within 20 s")

    def shut_down(self):
        """Stops the file system without a flush, as after a device failure or a power loss."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
        finally:
            os.close(descriptor)


class Cluster:
    """Daemons with default settings on loopback. Host N keeps its data in diskN/data."""

    def __init__(self, context, host_count, settings=()):
        self.context = context
        self.directory = context.directory
        self.host_count = host_count
        self.daemons = {}
        self._coflow_ids = itertools.count(1)
        context.cleanups.callback(self.kill_hosts)
        self.cli_path = context.build_directory / "bin/coflow"
        run_command(self.cli_path, "key", "generate", self.directory / "cluster.key")
        lines = list(settings)
        for host in range(host_count):
            lines += ["[[hosts]]", f"id = {host}", f'name = "host{host}"']
            lines += [f'address = "127.0.0.1:{FIRST_PORT + host}"']
            lines += [f'metrics_address = "127.0.0.1:{FIRST_PORT + 500 + host}"']
            lines += [f'data_directory = "{self.get_data_directory(host)}"']
            lines += [f'socket_path = "{self.get_socket_path(host)}"']
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")

    def get_data_directory(self, host):
        return self.directory / f"disk{host}" / "data"

    def get_socket_path(self, host):
        return str(self.directory / f"host{host}.sock")

    def create_disk(self, host, file_system_type, size, *mkfs_arguments):
        path = self.directory / f"disk{host}"
        self.context.mount_points.append(path)
        return Disk(path, file_system_type, size, *mkfs_arguments)

    def connect_client(self, host, **options):
        return self.context.coflow.Client(self.get_socket_path(host), **options)

    def start_host(self, host, prefix=()):
        command = [*prefix, self.context.build_directory / "bin/coflowd"]
        command += ["--cluster", self.directory / "cluster.toml", "--host", str(host)]
        with open(self.directory / f"host{host}.log", "ab") as log:
            daemon = self.daemons[host] = subprocess.Popen(command, stdout=log, stderr=log)

        def accepts_clients():
            if daemon.poll() is not None:
                raise SetupError(f"host {host} did not start: {self.read_log(host)[-600:]}")
            with contextlib.suppress(self.context.coflow.UnavailableError):
                self.connect_client(host).close()
                return True

        if not wait_until(accepts_clients, 60, 0.02):
            raise SetupError(f"host {host} accepted no client within 60 s")

    def start_hosts(self):
        for host in range(self.host_count):
            self.start_host(host)
        self.require_health()

    def kill_host(self, host, signal_number=signal.SIGKILL):
        daemon = self.daemons.pop(host)
        daemon.send_signal(signal_number)
        return daemon.wait(60)

    def kill_hosts(self):
        for host in list(self.daemons):
            self.kill_host(host)

    def restart_host(self, host):
        self.kill_host(host, signal.SIGTERM)
        self.start_host(host)

    def replace_disk(self, host):
        """Restarts `host`, which may be down, with an empty data directory."""
        if host in self.daemons:
            self.kill_host(host)
        shutil.rmtree(self.get_data_directory(host))
        self.start_host(host)

    def read_log(self, host):
        return (self.directory / f"host{host}.log").read_text()

    def get_metrics(self, host):
        output = run_command(self.cli_path, "metrics", "--json", "-s", self.get_socket_path(host))
        report = json.loads(output)
        return {**report["node"], **report["store"], "write_error": report["write_error"]}

    def get_health_gauges(self):
        """The sum of each gauge of promise O5 over the running hosts."""
        metrics = [self.get_metrics(host) for host in self.daemons]
        return {name: sum(entry[name] for entry in metrics) for name in HEALTH_GAUGES}

    def wait_for_health(self, timeout):
        return wait_until(lambda: not any(self.get_health_gauges().values()), timeout)

    def require_health(self, timeout=60):
        if not self.wait_for_health(timeout):
            raise SetupError(f"gauges are {self.get_health_gauges()} after {timeout} s")

    def store_flows(self, sender, receiver, payloads, lead=None, timeout=60):
        """Completes a coflow whose flow N is payloads[N], and returns its spec."""
        flows = [self.context.coflow.ExpectedFlow(n, receiver) for n in range(len(payloads))]
        with (
            self.connect_client(receiver if lead is None else lead) as lead_client,
            self.connect_client(sender) as sender_client,
        ):
            spec = lead_client.create_spec(next(self._coflow_ids), flows, timeout=timeout)
            lead_client.open(spec, flows)
            handles = [
                sender_client.send(spec, flow_id, payload, receiver)
                for flow_id, payload in enumerate(payloads)
            ]
            for handle in handles:
                handle.wait(timeout + 10)
        return spec

    def check_read(self, host, spec, payloads):
        """Returns None if Read returns `payloads`, and otherwise a description of its result."""
        with self.connect_client(host) as client:
            try:
                result = client.read(spec)
            except self.context.coflow.CoflowError as error:
                return f"{type(error).__name__}: {error}"
        if {key: bytes(value) for key, value in result.flows.items()} == dict(enumerate(payloads)):
            return None
        return (
            f"status {result.status}, flows {sorted(result.flows)}, missing {result.missing_flows}"
        )


@dataclasses.dataclass
class LogEntry:
    """A record with a payload; see docs/disk-format.md."""

    path: pathlib.Path
    sequence: int
    key: int
    group_kind: int
    record: bytes
    payload_offset: int
    payload_size: int


def decode_varint(data, offset):
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def list_segments(data_directory):
    return sorted(data_directory.glob("log-0*"))


def list_payload_entries(path):
    data = path.read_bytes()
    salt, offset, entries = data[24:32], 40, []
    while data[offset : offset + 8] == salt:
        entry_bytes, payload_bytes = struct.unpack_from("<QQ", data, offset + 24)
        position = offset + 56
        payload_offset = entries_end = position + entry_bytes
        while position < entries_end:
            entry_type, position = decode_varint(data, position)
            sequence, position = decode_varint(data, position)
            if entry_type <= 3:
                (key,) = struct.unpack_from("<Q", data, position)
                kind, position = decode_varint(data, position + 8)
            if entry_type <= 2:
                length, position = decode_varint(data, position)
                record, position = data[position : position + length], position + length
            if entry_type in (2, 4):
                size, position = decode_varint(data, position)
            if entry_type == 2:
                entries.append(LogEntry(path, sequence, key, kind, record, payload_offset, size))
                payload_offset += size + -(-size // 65536) * 8
        offset = entries_end + payload_bytes
    return entries


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 1]), offset)
        os.fsync(file.fileno())


@dataclasses.dataclass
class Context:
    arguments: argparse.Namespace
    build_directory: pathlib.Path
    directory: pathlib.Path
    coflow: object
    cleanups: contextlib.ExitStack
    mount_points: list


def raise_setup_error(signal_number, _frame):
    raise SetupError(f"interrupted by signal {signal_number}")


def run_scenario(scenario, description, add_arguments=None, timeout=420):
    """Runs `scenario`, which returns the violations of the promise, and exits with the verdict."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build-directory", type=pathlib.Path, default="build")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--show-logs", action="store_true", help="print the daemons' logs")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    directory = pathlib.Path(tempfile.mkdtemp(prefix="store-"))
    mount_points = []
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_setup_error)
    signal.alarm(timeout)
    try:
        if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise SetupError("unshare failed; run as root")
        run_command("mount", "--make-rprivate", "/")
        run_command("ip", "link", "set", "lo", "up")
        build_directory = arguments.build_directory.resolve()
        sys.path.insert(0, str(build_directory / "python"))
        import coflow

        with contextlib.ExitStack() as cleanups:
            violations = scenario(
                Context(arguments, build_directory, directory, coflow, cleanups, mount_points)
            )
        verdict, exit_code = ("BROKEN: " + "; ".join(violations), 1) if violations else ("HOLDS", 0)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_code = f"COULD NOT RUN: {error}", 2
    finally:
        signal.alarm(0)
        if arguments.show_logs:
            for path in sorted(directory.glob("host*.log")):
                print(f"--- {path.name}", *path.read_text().splitlines()[-25:], sep="\n")
        for path in reversed(mount_points):
            subprocess.run(["umount", "--lazy", path], capture_output=True)
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
