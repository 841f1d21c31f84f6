"""Shared code of the field reproductions: a cluster of daemons, network namespaces and checks."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback


FIRST_PORT = 23000
SERVICE = "echo"
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"


class SetupError(Exception):
    """The scenario could not be set up, so there is no verdict."""


def wait_until(predicate, timeout, description, interval=0.02):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)


def run_command(command, namespace=None, input_text=None):
    """Runs `command`, a string that is split at spaces, in the network namespace `namespace`."""
    arguments = get_namespace_prefix(namespace) + command.split()
    result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=60)
    if result.returncode != 0:
        raise SetupError(f"{command}: {result.stderr.strip()}")
    return result.stdout


def get_namespace_prefix(namespace):
    return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []


def create_bridged_namespaces(names):
    """Creates a network namespace for each name, whose `eth0` is attached to one bridge."""
    run_command("mount -t tmpfs tmpfs /run")
    run_command("ip link add bridge0 up type bridge")
    for name in names:
        run_command(f"ip netns add {name}")
        run_command(f"ip link add to-{name} type veth peer name eth0 netns {name}")
        run_command(f"ip link set to-{name} master bridge0 up")
        run_command("ip link set eth0 up", name)
        run_command("ip link set lo up", name)


class Cluster:
    """Daemons for `hosts`. `settings` is the top of the cluster file; `addresses` maps a host to its
    `address`, and `prefixes` to the command that precedes `coflowd`."""

    def __init__(self, build_directory, hosts, settings="", addresses=None, prefixes=None):
        self.build_directory = os.path.abspath(build_directory)
        sys.path.insert(0, f"{self.build_directory}/python")
        import coflow

        self.coflow = coflow
        self.hosts = list(hosts)
        self.settings = settings
        self.addresses = addresses or {
            host: f"127.0.0.1:{FIRST_PORT + index}" for index, host in enumerate(self.hosts)
        }
        self.prefixes = prefixes or {}
        self.directory = tempfile.mkdtemp(prefix="coflow-field-")
        self.cluster_file = f"{self.directory}/cluster.toml"
        self.daemons = {}
        self.processes = []
        self.clients = {}
        self.mount_points = []
        self.last_coflow_id = 0
        self.run_cli("key", "generate", f"{self.directory}/cluster.key")
        self.write_cluster_file()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
        for process in self.processes:
            process.wait()
        for client in self.clients.values():
            client.close(0)
        for mount_point in self.mount_points:
            subprocess.run(["umount", "-l", mount_point])
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_cluster_file(self):
        with open(self.cluster_file, "w") as cluster_file:
            cluster_file.write(self.settings + "\n")
            for host in self.hosts:
                cluster_file.write(
                    f'[[hosts]]\nid = {host}\nname = "host-{host}"\n'
                    f'address = "{self.addresses[host]}"\n'
                    f'data_directory = "data-{host}"\nsocket_path = "{host}.sock"\n'
                )

    def get_socket_path(self, host):
        return f"{self.directory}/{host}.sock"

    def get_data_directory(self, host):
        return f"{self.directory}/data-{host}"

    def mount_data_directory(self, host):
        """Puts the data directory of `host` on its own ext4 file system, and returns its path."""
        image_path = f"{self.directory}/disk-{host}.img"
        data_directory = self.get_data_directory(host)
        os.mkdir(data_directory)
        run_command(f"truncate -s 1G {image_path}")
        run_command(f"mkfs.ext4 -q {image_path}")
        run_command(f"mount -o loop {image_path} {data_directory}")
        self.mount_points.append(data_directory)
        return data_directory

    def run_cli(self, *arguments, host=None, timeout=60):
        command = [f"{self.build_directory}/bin/coflow", *arguments]
        if host is not None:
            command += ["--socket", self.get_socket_path(host)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout)

    def start_daemon(self, host):
        command = [*self.prefixes.get(host, []), f"{self.build_directory}/bin/coflowd"]
        command += ["--cluster", self.cluster_file, "--host", str(host)]
        with open(f"{self.directory}/daemon-{host}.log", "a") as log_file:
            daemon = self.daemons[host] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file
            )
        self.processes.append(daemon)
        wait_until(lambda: daemon.poll() is not None or self.is_listening(host), 30, f"host {host}")
        if daemon.poll() is not None:
            raise SetupError(f"host {host} exited: {self.read_daemon_log(host)[-400:]}")

    def start_daemons(self):
        for host in self.hosts:
            self.start_daemon(host)
        time.sleep(0.5)

    def stop_daemon(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        return self.daemons[host].wait(60)

    def is_listening(self, host):
        try:
            self.coflow.Client(self.get_socket_path(host)).close(0)
        except self.coflow.CoflowError:
            return False
        return True

    def get_client(self, host):
        if host not in self.clients:
            self.clients[host] = self.coflow.Client(self.get_socket_path(host))
        return self.clients[host]

    def get_metrics(self, host):
        return json.loads(self.run_cli("metrics", "--json", host=host).stdout)

    def read_daemon_log(self, host):
        with open(f"{self.directory}/daemon-{host}.log") as log_file:
            return "".join(line for line in log_file if "rmem_max" not in line)

    def start_echo_services(self):
        for host in self.hosts:
            self.get_client(host).serve(SERVICE, lambda request: request.payload)

    def run_gather(self, lead, shards, size=100, timeout=0.3):
        """Returns whether the gather is complete and each reply equals the request."""
        request = random.randbytes(size)
        gather = self.get_client(lead).gather(SERVICE, shards, request, timeout=timeout)
        is_complete = gather.wait().status == "complete"
        return is_complete and all(reply.payload == request for reply in gather)

    def store_coflow(self, lead, flows, timeout=10, **options):
        """Runs a coflow of `flows`, a list of (flow id, sender, receiver, bytes). Returns its spec,
        or raises the error of the first failed Send."""
        self.last_coflow_id += 1
        expected_flows = [self.coflow.ExpectedFlow(flow[0], flow[2]) for flow in flows]
        client = self.get_client(lead)
        spec = client.create_spec(self.last_coflow_id, expected_flows, timeout=timeout, **options)
        client.open(spec, expected_flows)
        handles = [
            self.get_client(sender).send(spec, flow_id, payload, receiver)
            for flow_id, sender, receiver, payload in flows
        ]
        for handle in handles:
            handle.wait(timeout + 10)
        return spec

    def verify_coflow(self, spec, flows):
        """Returns whether each receiver's Read gives exactly its part of `flows`."""
        for receiver in {flow[2] for flow in flows}:
            result = self.get_client(receiver).read(spec)
            expected = {flow[0]: flow[3] for flow in flows if flow[2] == receiver}
            if {flow_id: bytes(view) for flow_id, view in result.flows.items()} != expected:
                return False
        return True


def make_all_to_all_flows(hosts, sizes):
    triples = [(sender, receiver, size) for sender in hosts for receiver in hosts for size in sizes]
    return [
        (flow_id, sender, receiver, random.randbytes(size))
        for flow_id, (sender, receiver, size) in enumerate(triples)
    ]


def run_reproduction(check_promise, description, add_arguments=None):
    """Calls `check_promise(arguments)` in new namespaces. It returns (is_broken, message)."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-directory", default="build")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    try:
        if NAMESPACE_VARIABLE not in os.environ:
            subprocess.run(["unshare", "-n", "-m", "true"], check=True)
            os.environ[NAMESPACE_VARIABLE] = "1"
            os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
        run_command("ip link set lo up")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        is_broken, message = check_promise(arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error}")
        sys.exit(2)
    print(f"{'BROKEN' if is_broken else 'HOLDS'}: {message}")
    sys.exit(int(is_broken))
