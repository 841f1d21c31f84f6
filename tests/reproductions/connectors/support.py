"""Shared code of the connector reproductions: namespaces, daemons, Dask clusters and bridges."""

import argparse
import contextlib
import importlib
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback


FIRST_DAEMON_PORT = 26000
SCHEDULER_PORT = 26100
_NAMESPACE_VARIABLE = "REPRODUCTION_DIRECTORY"


def wait_until(predicate, timeout=60, description=None):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description or predicate.__name__} was false for {timeout} s")
        time.sleep(0.02)
    return result


def is_listening(address):
    """`address` is the path of a Unix socket, or a TCP port on the loopback address."""
    is_tcp = isinstance(address, int)
    with socket.socket(socket.AF_INET if is_tcp else socket.AF_UNIX) as connection:
        return connection.connect_ex(("127.0.0.1", address) if is_tcp else str(address)) == 0


def run_reproduction(check_promise, description, uses_dask=False, timeout=240, add_arguments=None):
    """Runs `check_promise(arguments)` in new network, mount and PID namespaces, and exits.

    `check_promise` returns whether the promise holds, and a message. The end of the PID namespace
    ends every process that it started.
    """
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-directory", type=pathlib.Path, default="build")
    parser.add_argument("--dask-python", default="build-dask/bin/python")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--log-directory", type=pathlib.Path, help="receives the processes' logs")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    arguments.build_directory = arguments.build_directory.absolute()
    if _NAMESPACE_VARIABLE not in os.environ:
        sys.exit(_run_in_namespaces(arguments, uses_dask, timeout))
    arguments.directory = pathlib.Path(os.environ[_NAMESPACE_VARIABLE])
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        holds, message = check_promise(arguments)
        exit_code, verdict = (0, f"HOLDS: {message}") if holds else (1, f"BROKEN: {message}")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"COULD NOT RUN: {error!r}"
    (arguments.directory / "verdict").write_text(f"{exit_code} {verdict}")
    sys.stdout.flush()
    os._exit(0)


def _run_in_namespaces(arguments, uses_dask, timeout):
    python = os.path.abspath(arguments.dask_python) if uses_dask else sys.executable
    with tempfile.TemporaryDirectory(prefix="coflow-") as name:
        directory = pathlib.Path(name)
        module_directories = [arguments.build_directory / "python", pathlib.Path(__file__).parent]
        environment = os.environ | {
            _NAMESPACE_VARIABLE: name,
            "TMPDIR": name,
            "PYTHONPATH": os.pathsep.join(map(str, module_directories)),
            "PYTHONDONTWRITEBYTECODE": "1",
            "OMP_NUM_THREADS": "1",
        }
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([*command, python, *sys.argv], env=environment, timeout=timeout)
        if arguments.log_directory:
            arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, arguments.log_directory)
        if not (directory / "verdict").exists():
            time.sleep(1)  # The kernel is ending the namespace's processes.
            print(f"COULD NOT RUN: {python} gave no verdict within {timeout} s")
            return 2
        exit_code, verdict = (directory / "verdict").read_text().split(" ", 1)
        print(verdict)
        return int(exit_code)


class Cluster:
    """Daemons with default settings. `link_mbps` turns on the documented link shaping."""

    def __init__(self, arguments, host_count=3, link_mbps=None, settings=(), started_hosts=None):
        self.directory = arguments.directory
        self.program_directory = arguments.build_directory / "bin"
        self.cluster_file = self.directory / "cluster.toml"
        self.daemons = {}
        command = [self.program_directory / "coflow", "key", "generate"]
        subprocess.run([*command, self.directory / "cluster.key"], check=True, capture_output=True)
        lines = [*settings, f"link_mbps = {link_mbps or 1000}"]
        if link_mbps:
            lines += ["[shaping]", "enabled = true"]
        for host in range(host_count):
            lines += ["[[hosts]]", f"id = {host}", f'name = "host{host}"']
            lines += [f'address = "127.0.0.1:{FIRST_DAEMON_PORT + host}"']
            lines += [f'data_directory = "data{host}"']
            lines += [f'socket_path = "{self.get_socket_path(host)}"']
        self.cluster_file.write_text("\n".join(lines) + "\n")
        for host in range(host_count) if started_hosts is None else started_hosts:
            self.start_daemon(host)

    def get_socket_path(self, host):
        return str(self.directory / f"host{host}.sock")

    def start_process(self, name, command, environment=None, **options):
        with open(self.directory / f"{name}.log", "a") as log:
            environment = os.environ | (environment or {})
            return subprocess.Popen(command, stdout=log, stderr=log, env=environment, **options)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_daemon(self, host):
        command = [self.program_directory / "coflowd", "--cluster", self.cluster_file]
        self.daemons[host] = self.start_process(f"daemon{host}", [*command, "--host", str(host)])
        wait_until(lambda: is_listening(self.get_socket_path(host)), 30, f"daemon {host} listens")


class DaskCluster:
    """A scheduler process, and a worker process on each of `worker_hosts`."""

    def __init__(self, cluster, worker_hosts=(0, 1, 2), thread_count=2):
        import distributed

        self.cluster = cluster
        self.thread_count = thread_count
        self.address = f"tcp://127.0.0.1:{SCHEDULER_PORT}"
        command = [sys.executable, "-m", "distributed.cli.dask_scheduler", "--no-dashboard"]
        command += ["--host=127.0.0.1", f"--port={SCHEDULER_PORT}"]
        self.scheduler = cluster.start_process("scheduler", command)
        self.workers = {}
        for index, host in enumerate(worker_hosts):
            self.start_worker(f"worker{index}", host)
        wait_until(lambda: is_listening(SCHEDULER_PORT), 60, "the scheduler listens")
        self.client = distributed.Client(self.address)
        self.client.wait_for_workers(len(worker_hosts), timeout=60)

    def start_worker(self, name, host):
        command = [sys.executable, "-m", "distributed.cli.dask_worker", self.address]
        command += ["--no-nanny", "--no-dashboard", f"--nthreads={self.thread_count}"]
        command += [f"--name={name}", "--host=127.0.0.1", "--memory-limit=3GB"]
        command += ["--local-directory", self.cluster.directory]
        environment = {"COFLOW_SOCKET": self.cluster.get_socket_path(host)}
        self.workers[name] = self.cluster.start_process(name, command, environment)

    def get_worker_names(self):
        """Returns the name of each worker by its address."""
        workers = self.client.scheduler_info(n_workers=-1)["workers"]
        return {address: worker["name"] for address, worker in workers.items()}


def generate_grpc_modules(directory):
    """Returns the modules of the messages and of the stub, generated as in docs/grpc.md."""
    command = [
        "protoc",
        "-Isrc/grpc_bridge",
        f"--python_out={directory}",
        f"--grpc_out={directory}",
    ]
    command += [f"--plugin=protoc-gen-grpc={shutil.which('grpc_python_plugin')}"]
    subprocess.run([*command, "coflow_gather.proto"], check=True)
    sys.path.append(str(directory))
    return tuple(map(importlib.import_module, ["coflow_gather_pb2", "coflow_gather_pb2_grpc"]))


def start_bridge(cluster, host, *flags, name=None):
    command = [cluster.program_directory / "coflow-grpc", "--socket", cluster.get_socket_path(host)]
    return cluster.start_process(name or f"bridge{host}", [*command, *flags])


GRPC_METHOD = "/test.Index/Search"
# A stock Python gRPC server. A request is a JSON object whose fields select the behaviour.
# SIGTERM starts gRPC's graceful stop.
_GRPC_SERVER_SOURCE = r"""
import concurrent.futures, json, signal, sys, threading, time
import grpc

target, name, thread_count = sys.argv[1], sys.argv[2], int(sys.argv[3])

def handle_call(payload, context):
    request = json.loads(payload)
    if "marker_path" in request:
        open(request["marker_path"], "w").close()
    ended = threading.Event()
    context.add_callback(ended.set)
    ended.wait(request.get("seconds", 0))
    if "code" in request:
        details = bytes.fromhex(request.get("details", ""))
        context.set_trailing_metadata([("grpc-status-details-bin", details)])
        code = next(code for code in grpc.StatusCode if code.value[0] == request["code"])
        context.abort(code, request.get("message", ""))
    if request.get("compress"):
        context.set_compression(grpc.Compression.Gzip)
    if "size" in request:
        return b"x" * request["size"]
    metadata = [[key, repr(value)] for key, value in context.invocation_metadata()]
    reply = {"name": name, "request": request, "metadata": metadata}
    return json.dumps(reply | {"time_remaining": context.time_remaining()}).encode()

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
methods = {"Search": grpc.unary_unary_rpc_method_handler(handle_call)}
server = grpc.server(
    concurrent.futures.ThreadPoolExecutor(thread_count),
    handlers=[grpc.method_handlers_generic_handler("test.Index", methods)],
)
server.add_insecure_port(target)
server.start()
signal.sigwait([signal.SIGTERM])
server.stop(60).wait()
"""


class GrpcDeployment:
    """Bridges and stock gRPC servers on a `Cluster`. Each is a process of its own."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.messages, self._stubs = generate_grpc_modules(cluster.directory)
        self.listen_path = cluster.directory / "gather.sock"
        self.servers, self.bridges = {}, {}
        self.stub = None

    def get_server_port(self, host):
        return 26200 + host

    def start_server(self, host, thread_count=8):
        port = self.get_server_port(host)
        command = [sys.executable, "-c", _GRPC_SERVER_SOURCE, f"127.0.0.1:{port}"]
        command += [f"server{host}", str(thread_count)]
        self.servers[host] = self.cluster.start_process(f"server{host}", command)
        wait_until(lambda: is_listening(port), 30, f"server {host} listens")

    def list_shard_flags(self, host, concurrency=8):
        backend = f"--backend=127.0.0.1:{self.get_server_port(host)}"
        return ["--service=search", backend, f"--concurrency={concurrency}"]

    def start_shard_bridge(self, host, *flags, concurrency=8):
        shard_flags = self.list_shard_flags(host, concurrency)
        self.bridges[host] = start_bridge(self.cluster, host, *shard_flags, *flags)

    def start_aggregator_bridge(self, host, *flags):
        self.bridges[host] = start_bridge(
            self.cluster, host, f"--listen={self.listen_path}", *flags
        )
        wait_until(lambda: is_listening(self.listen_path), 30, "the aggregator's bridge listens")
        self.stub = self.create_stub()

    def create_stub(self):
        """The stub has a connection of its own."""
        import grpc

        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", -1)]
        return self._stubs.AggregatorStub(
            grpc.insecure_channel(f"unix:{self.listen_path}", options)
        )

    def start_gather(self, shards, request=None, timeout=5, stub=None, metadata=None, **fields):
        fields = {"service": "search", "method": GRPC_METHOD} | fields
        message = self.messages.GatherRequest(
            request=json.dumps(request or {}).encode(),
            shards=[{"replicas": replicas} for replicas in shards],
            timeout_us=int(timeout * 1e6),
            **fields,
        )
        return (stub or self.stub).Gather(message, timeout=timeout * 1.2 + 1, metadata=metadata)

    def run_gather(self, *arguments, **options):
        return read_gather(self.start_gather(*arguments, **options))

    def wait_for_shard(self, host, timeout=30):
        def has_reply():
            return self.run_gather([[host]], timeout=0.5)[1].reply_count == 1

        wait_until(has_reply, timeout, f"host {host} serves")


def read_gather(stream):
    """Returns the results in the order of the shards, and the last update."""
    responses = list(stream)
    results = [result for response in responses for result in response.results]
    return sorted(results, key=lambda result: result.shard_index), responses[-1].update
