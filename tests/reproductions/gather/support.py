"""Shared code of the gather reproductions: a cluster of daemons, and a configurable shard server.

Run as a program, this file is the shard server. A request is one line of JSON, optionally followed
by padding. Its keys are `size` (of the reply), `delay` (seconds) and `error` (an exception class);
each value is a scalar, or a mapping from a host id to a scalar. With `unique`, each run of the
handler returns different bytes.
"""

import argparse
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import zlib


SERVICE = "search"
FIRST_PORT = 24000
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"
# Host id, shard index, shard id, CRC-32 of the request, and the id of the handler's run.
REPLY_BLOCK = struct.Struct("<HIQIQx")


class SetupError(Exception):
    """The scenario could not be set up, so there is no verdict."""


def import_coflow(build_directory):
    sys.path.insert(0, os.path.join(build_directory, "python"))
    import coflow

    return coflow


def wait_until(predicate, timeout, description, interval=0.01):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)


def make_request(request_size=0, **parameters):
    return (json.dumps(parameters).encode() + b"\n").ljust(request_size, b".")


def make_reply(block, size):
    return (block * (size // len(block) + 1))[:size]


def read_memory_mib(process, field="VmHWM"):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith(field)) // 1024


class Cluster:
    """`host_count` daemons on the loopback interface. `settings` is the top of the cluster file."""

    def __init__(self, build_directory, host_count, settings="", daemon_path=None):
        self.build_directory = os.path.abspath(build_directory)
        self.daemon_path = daemon_path or f"{self.build_directory}/bin/coflowd"
        self.coflow = import_coflow(self.build_directory)
        self.host_count = host_count
        self.settings = settings
        self.directory = tempfile.mkdtemp(prefix="coflow-gather-")
        self.cluster_file = f"{self.directory}/cluster.toml"
        self.daemons = {}
        self.processes = []
        self.clients = []

    def __enter__(self):
        try:
            self.run_cli("key", "generate", f"{self.directory}/cluster.key")
            self.write_cluster_file(range(self.host_count))
            for host in range(self.host_count):
                self.start_daemon(host)
            time.sleep(0.5)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception_info):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
        for process in self.processes:
            process.wait()
        for client in self.clients:
            client.close(0)
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_cluster_file(self, hosts):
        with open(self.cluster_file, "w") as cluster_file:
            cluster_file.write(self.settings + "\n")
            for host in hosts:
                cluster_file.write(
                    f'[[hosts]]\nid = {host}\nname = "host-{host}"\n'
                    f'address = "127.0.0.1:{FIRST_PORT + host}"\n'
                    f'data_directory = "data-{host}"\nsocket_path = "{host}.sock"\n'
                )

    def get_socket_path(self, host):
        return f"{self.directory}/{host}.sock"

    def run_cli(self, *arguments):
        command = [f"{self.build_directory}/bin/coflow", *arguments]
        return subprocess.run(
            command, check=True, capture_output=True, text=True, timeout=60
        ).stdout

    def start_daemon(self, host):
        command = [self.daemon_path, "--cluster", self.cluster_file, "--host", str(host)]
        with open(f"{self.directory}/daemon-{host}.log", "a") as log_file:
            self.daemons[host] = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.processes.append(self.daemons[host])
        wait_until(lambda: self.is_listening(host), 30, f"the daemon of host {host}")

    def stop_daemon(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        return self.daemons[host].wait(60)

    def is_listening(self, host):
        try:
            self.coflow.Client(self.get_socket_path(host)).close(0)
        except self.coflow.CoflowError:
            return False
        return True

    def connect(self, host):
        self.clients.append(self.coflow.Client(self.get_socket_path(host)))
        return self.clients[-1]

    def start_server(self, host, thread_count=4, is_embedded=False):
        """Starts a process that serves SERVICE on `host`, and returns once it is registered."""
        command = [sys.executable, os.path.abspath(__file__), self.build_directory, self.directory]
        command += [str(host), str(thread_count), str(int(is_embedded))]
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.processes.append(process)
        with process.stdout:
            if not process.stdout.readline():
                raise SetupError(f"the server of host {host} did not start")
        return process

    def get_metrics(self, host):
        output = self.run_cli("metrics", "--socket", self.get_socket_path(host), "--json")
        return json.loads(output)

    def read_daemon_log(self, host):
        with open(f"{self.directory}/daemon-{host}.log") as log_file:
            return log_file.read()

    def read_handler_runs(self, coflow_id=None):
        """Returns a record for each start of a handler, optionally only for `coflow_id`."""
        with open(f"{self.directory}/runs.log") as log_file:
            records = [json.loads(line) for line in log_file if line.endswith("\n")]
        return [record for record in records if coflow_id in (None, record["coflow_id"])]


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


def run_server(build_directory, directory, host, thread_count, is_embedded):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    coflow = import_coflow(build_directory)
    log_descriptor = os.open(f"{directory}/runs.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def handle_request(request):
        payload = request.payload
        parameters = json.loads(payload[: payload.index(b"\n")])

        def get_parameter(name, default):
            value = parameters.get(name, default)
            return value.get(str(host), default) if isinstance(value, dict) else value

        if request.coflow_id:
            record = {"host": host, "coflow_id": request.coflow_id, "pid": os.getpid()}
            record |= {"shard_index": request.shard_index, "time": time.monotonic()}
            record |= {"deadline": request.deadline}
            os.write(log_descriptor, json.dumps(record).encode() + b"\n")
        if delay := get_parameter("delay", 0):
            request.wait_for_cancellation(delay)
        if error_name := get_parameter("error", None):
            raise getattr(coflow, error_name)("the request asked for this error")
        run_id = time.monotonic_ns() if parameters.get("unique") else 0
        fields = host, request.shard_index, request.shard_id, zlib.crc32(payload), run_id
        return make_reply(REPLY_BLOCK.pack(*fields), get_parameter("size", 100))

    socket_path = f"{directory}/{host}.sock"
    if is_embedded:
        cluster_file = f"{directory}/cluster.toml"
        client = coflow.Client.start_embedded(cluster_file, host, socket_path=socket_path)
    else:
        client = coflow.Client(socket_path)
    client.serve(SERVICE, handle_request, thread_count=thread_count, allow_all_users=True)
    print("registered", flush=True)
    signal.alarm(1800)
    signal.sigwait([signal.SIGTERM])
    client.close()


if __name__ == "__main__":
    run_server(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:6]))
