"""Shared code of the wire reproductions: a cluster of daemons, a UDP proxy and a raw socket client."""

import argparse
import heapq
import json
import multiprocessing
import os
import select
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


FIRST_PORT = 21000
FIRST_METRICS_PORT = 21100
FIRST_PROXY_PORT = 21200
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"
HELLO_FRAME, REQUEST_FRAME, REPLY_FRAME, ADMIN_REQUEST_FRAME = 1, 2, 3, 4


class SetupError(Exception):
    """The scenario could not be set up, so there is no verdict."""


def import_coflow(build_directory):
    sys.path.insert(0, os.path.join(os.path.abspath(build_directory), "python"))
    import coflow

    return coflow


def wait_until(predicate, timeout, description, interval=0.01):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)


def read_memory_mib(process, field="VmRSS"):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith(field)) // 1024


def get_proxy_port(source, destination):
    """Returns the port to which host `source` sends its datagrams for host `destination`."""
    return FIRST_PROXY_PORT + 20 * source + destination


def _run_job(build_directory, uid, pipe, function, arguments):
    coflow = import_coflow(build_directory)
    os.setgid(uid)
    os.setuid(uid)
    signal.alarm(900)
    pipe.send(function(coflow, pipe, *arguments))


class Cluster:
    """`host_count` daemons on the loopback interface. `settings` is the top of the cluster file."""

    def __init__(
        self, build_directory, host_count, settings="", uses_proxy=False, daemon_hosts=None
    ):
        self.build_directory = os.path.abspath(build_directory)
        self.daemon_path = f"{self.build_directory}/bin/coflowd"
        self.coflow = import_coflow(self.build_directory)
        self.host_count = host_count
        self.settings = settings
        self.uses_proxy = uses_proxy
        self.daemon_hosts = range(host_count) if daemon_hosts is None else daemon_hosts
        self.directory = tempfile.mkdtemp(prefix="coflow-wire-")
        os.chmod(self.directory, 0o755)
        self.daemon_prefixes = {}  # By host: a command, such as unshare, that runs the daemon.
        self.daemon_arguments = {}
        self.daemons = {}
        self.processes = []
        self.jobs = []
        self.clients = []

    def __enter__(self):
        try:
            self.run_cli("key", "generate", f"{self.directory}/cluster.key")
            for host in range(self.host_count):
                self.write_cluster_file(host)
            for host in self.daemon_hosts:
                self.start_daemon(host)
            time.sleep(0.5)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info):
        for job, _ in self.jobs:
            job.kill()
            job.join()
        for process in self.processes:
            if process.poll() is None:
                process.kill()
        for process in self.processes:
            process.wait()
        for client in self.clients:
            client.close(0)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_cluster_file(self, host):
        return f"{self.directory}/cluster-{host}.toml"

    def get_socket_path(self, host):
        return f"{self.directory}/{host}.sock"

    def write_cluster_file(self, owner):
        with open(self.get_cluster_file(owner), "w") as cluster_file:
            cluster_file.write(self.settings + "\n")
            for host in range(self.host_count):
                is_proxied = self.uses_proxy and host != owner
                port = get_proxy_port(owner, host) if is_proxied else FIRST_PORT + host
                cluster_file.write(
                    f'[[hosts]]\nid = {host}\nname = "host-{host}"\naddress = "127.0.0.1:{port}"\n'
                    f'metrics_address = "127.0.0.1:{FIRST_METRICS_PORT + host}"\n'
                    f'data_directory = "data-{host}"\nsocket_path = "{host}.sock"\n'
                )

    def run_cli(self, *arguments, check=True):
        command = [f"{self.build_directory}/bin/coflow", *arguments]
        return subprocess.run(
            command, check=check, capture_output=True, text=True, timeout=60
        ).stdout

    def start_daemon(self, host):
        command = [*self.daemon_prefixes.get(host, []), self.daemon_path, "--host", str(host)]
        command += ["--cluster", self.get_cluster_file(host), *self.daemon_arguments.get(host, [])]
        with open(f"{self.directory}/daemon-{host}.log", "a") as log_file:
            self.daemons[host] = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.processes.append(self.daemons[host])
        wait_until(lambda: self.is_listening(host), 30, f"the daemon of host {host}")

    def stop_daemon(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        return self.daemons[host].wait(60)

    def is_listening(self, host):
        if self.daemons[host].poll() is not None:
            raise SetupError(
                f"the daemon of host {host} exited: {self.read_daemon_log(host)[-2000:]}"
            )
        with socket.socket(socket.AF_UNIX) as connection:
            return connection.connect_ex(self.get_socket_path(host)) == 0

    def connect(self, host):
        self.clients.append(self.coflow.Client(self.get_socket_path(host)))
        return self.clients[-1]

    def start_job(self, uid, function, *arguments):
        """Runs `function(coflow, pipe, *arguments)` as `uid`. The returned pipe gets its result."""
        context = multiprocessing.get_context("spawn")
        parent_pipe, child_pipe = context.Pipe()
        job = context.Process(
            target=_run_job, args=(self.build_directory, uid, child_pipe, function, arguments)
        )
        job.start()
        child_pipe.close()
        self.jobs.append((job, parent_pipe))
        return parent_pipe

    def get_metrics(self, host):
        return json.loads(self.run_cli("status", "--socket", self.get_socket_path(host), "--json"))

    def read_daemon_log(self, host):
        with open(f"{self.directory}/daemon-{host}.log", errors="replace") as log_file:
            return log_file.read()

    def compile_c_program(self, source, name="job"):
        """Compiles `source` against the build's C library, and returns the program's path."""
        path = f"{self.directory}/{name}"
        library_directory = f"{self.build_directory}/lib"
        command = ["cc", "-O2", "-x", "c", "-", "-o", path, f"-I{self.build_directory}/../include"]
        command += [
            f"-L{library_directory}",
            f"-Wl,-rpath,{library_directory}",
            "-lcoflow",
            "-pthread",
        ]
        subprocess.run(command, input=source, text=True, check=True)
        return path


def receive_result(pipe, timeout=60):
    if not pipe.poll(timeout):
        raise SetupError(f"a job sent no result within {timeout} s")
    return pipe.recv()


def serve_sized_replies(coflow, pipe, socket_path):
    """A job that serves "search". A request is the size of its reply, in decimal."""
    client = coflow.Client(socket_path)
    client.serve("search", lambda request: bytes(int(request.payload)), allow_all_users=True)
    pipe.send("registered")
    pipe.recv()


class Proxy:
    """Forwards the datagrams of a Cluster with `uses_proxy`, on a thread.

    `schedule(source, destination, datagram)` returns a list of (delay, datagram) to forward.
    """

    def __init__(self, host_count):
        self.schedule = lambda source, destination, datagram: [(0, datagram)]
        self.sockets = {}
        for source in range(host_count):
            for destination in set(range(host_count)) - {source}:
                udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
                udp_socket.bind(("127.0.0.1", get_proxy_port(source, destination)))
                self.sockets[source, destination] = udp_socket
        self.is_stopping = False
        self.thread = threading.Thread(target=self._forward_datagrams, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception_info):
        self.is_stopping = True
        self.thread.join()
        for udp_socket in self.sockets.values():
            udp_socket.close()

    def send_datagram(self, source, destination, datagram):
        self.sockets[destination, source].sendto(datagram, ("127.0.0.1", FIRST_PORT + destination))

    def _forward_datagrams(self):
        routes = {udp_socket: route for route, udp_socket in self.sockets.items()}
        delayed = []
        while not self.is_stopping:
            timeout = min(0.02, max(0, delayed[0][0] - time.monotonic())) if delayed else 0.02
            for udp_socket in select.select(list(routes), [], [], timeout)[0]:
                route = routes[udp_socket]
                for delay, datagram in self.schedule(*route, udp_socket.recv(65536)):
                    if delay == 0:
                        self.send_datagram(*route, datagram)
                    else:
                        heapq.heappush(delayed, (time.monotonic() + delay, *route, datagram))
            while delayed and delayed[0][0] <= time.monotonic():
                self.send_datagram(*heapq.heappop(delayed)[1:])


def encode_unsigned(*values):
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_signed(*values):
    return encode_unsigned(*((value << 1) ^ (value >> 63) for value in values))


def encode_string(value):
    return encode_unsigned(len(value)) + value


def decode_unsigned(data, offset):
    """Returns the value and the offset after it."""
    value = shift = 0
    while True:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 0x80:
            return value, offset


def encode_frame(frame_type, body):
    return struct.pack("<IB", len(body), frame_type) + body


class RawClient:
    """A connection that speaks the socket protocol of docs/architecture.md without the library."""

    def __init__(self, socket_path):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(20)
        self.socket.connect(socket_path)
        self.buffer = b""
        frames = []
        while not frames:
            frames = self.receive_frames()
        frame_type, body = frames[0]
        if frame_type != HELLO_FRAME:
            raise ConnectionRefusedError(f"the daemon refused the connection: {body!r}")
        version, offset = decode_unsigned(body, 0)
        self.host, offset = decode_unsigned(body, offset)
        self.boot_id, offset = decode_unsigned(body, offset)
        self.uid, offset = decode_unsigned(body, offset)
        self.socket.sendall(encode_frame(HELLO_FRAME, encode_unsigned(version)))

    def receive_frames(self):
        """Reads once, and returns the complete frames as (type, body)."""
        data = self.socket.recv(1 << 20)
        if not data:
            raise ConnectionResetError("the daemon closed the connection")
        self.buffer += data
        frames, offset = [], 0
        while len(self.buffer) - offset >= 5:
            size, frame_type = struct.unpack_from("<IB", self.buffer, offset)
            if len(self.buffer) - offset < 5 + size:
                break
            frames.append((frame_type, self.buffer[offset + 5 : offset + 5 + size]))
            offset += 5 + size
        self.buffer = self.buffer[offset:]
        return frames


def run_reproduction(check_promise, description):
    """Calls `check_promise(arguments)` in new namespaces. It returns (is_broken, message)."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-directory", default="build")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    arguments = parser.parse_args()
    try:
        if NAMESPACE_VARIABLE not in os.environ:
            subprocess.run(["unshare", "-n", "-m", "true"], check=True)
            os.environ[NAMESPACE_VARIABLE] = "1"
            os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        is_broken, message = check_promise(arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error}")
        sys.exit(2)
    print(f"{'BROKEN' if is_broken else 'HOLDS'}: {message}")
    sys.exit(int(is_broken))


def run_short_gathers(coflow, pipe, socket_path, duration):
    """A job that waits for a message, and then counts the outcomes of gathers to host 1."""
    client = coflow.Client(socket_path)
    pipe.send("connected")
    pipe.recv()
    counts = {"complete": 0, "missed": 0}
    end_time = time.monotonic() + duration
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        counts[str(client.gather("search", [1], b"100", timeout=0.1).wait().status)] += 1
        time.sleep(max(0, start_time + 0.1 - time.monotonic()))
    return counts
