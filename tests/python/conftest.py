"""A real cluster for each test, set up by hand as docs/installation.md describes."""

import contextlib
import json
import os
import pathlib
import random
import socket
import subprocess
import tempfile
import time

import pytest

import coflow

HOST_COUNT = 3


def wait_until(predicate, timeout=120):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"{predicate.__name__} was false for {timeout} s"
        time.sleep(0.01)


def find_free_addresses(count):
    """Uses a random loopback address, so that a parallel test cannot take one of the ports."""
    host = ".".join(["127", *(str(random.randint(1, 250)) for _ in range(3))])
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
        for udp_socket in sockets:
            udp_socket.bind((host, 0))
        return [f"{host}:{udp_socket.getsockname()[1]}" for udp_socket in sockets]


class Cluster:
    def __init__(self, build_directory, directory, link_mbps, start_process):
        self._daemon_path = build_directory / "bin/coflowd"
        self.cli_path = build_directory / "bin/coflow"
        self._directory = directory
        self._start_process = start_process
        self._daemons = {}
        key_command = [build_directory / "bin/coflow", "key", "generate", directory / "cluster.key"]
        subprocess.run(key_command, check=True)
        lines = [f"link_mbps = {link_mbps}", "[shaping]", "enabled = true"]
        for host_id, address in enumerate(find_free_addresses(HOST_COUNT)):
            lines += ["[[hosts]]", f"id = {host_id}", f'name = "host{host_id}"']
            lines += [f'address = "{address}"', f'data_directory = "data{host_id}"']
            lines += [f'socket_path = "{self.get_socket_path(host_id)}"']
        (directory / "cluster.toml").write_text("\n".join(lines))
        for host_id in range(HOST_COUNT):
            self.start_host(host_id)
        # Until then, a host that a test stops would keep the others from their first election.
        wait_until(lambda: all(map(self._has_caught_up, range(HOST_COUNT))))

    def _has_caught_up(self, host_id):
        status = json.loads(self.run_cli(host_id, "status", "--json").stdout)
        return status["node"]["catching_up"] == 0

    def get_socket_path(self, host_id):
        return str(self._directory / f"host{host_id}.sock")

    def get_data_directory(self, host_id):
        return self._directory / f"data{host_id}"

    def get_process(self, host_id):
        return self._daemons[host_id]

    def build_daemon_command(self, host_id, *arguments):
        cluster_file = self._directory / "cluster.toml"
        return [self._daemon_path, "--cluster", cluster_file, "--host", str(host_id), *arguments]

    def run_cli(self, host_id, *arguments):
        environment = {**os.environ, "COFLOW_SOCKET": self.get_socket_path(host_id)}
        command = [self.cli_path, *arguments]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)

    def start_host(self, host_id, *arguments, prefix=(), **options):
        command = [*prefix, *self.build_daemon_command(host_id, *arguments)]
        self._daemons[host_id] = self._start_process(command, **options)

        def accepts_clients():
            assert self._daemons[host_id].poll() is None
            with contextlib.suppress(coflow.UnavailableError):
                coflow.Client(self.get_socket_path(host_id)).close()
                return True

        wait_until(accepts_clients)

    def stop_host(self, host_id):
        """Returns the exit status. The second signal ends a wait for a failing disk."""
        daemon = self._daemons[host_id]
        daemon.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            return daemon.wait(5)
        daemon.terminate()
        return daemon.wait(60)

    def restart_host(self, host_id, *arguments, **options):
        self.stop_host(host_id)
        self.start_host(host_id, *arguments, **options)

    def kill_host(self, host_id):
        self._daemons[host_id].kill()
        self._daemons[host_id].wait()


@pytest.fixture
def build_directory():
    return pathlib.Path(os.environ["COFLOW_BUILD_DIRECTORY"])


@pytest.fixture
def cluster_directory():
    # Not tmp_path, which can exceed the length limit of a socket path.
    with tempfile.TemporaryDirectory() as directory:
        yield pathlib.Path(directory)


@pytest.fixture
def start_process(cluster_directory):
    """Starts processes that are killed after the test, before `cluster_directory` is removed."""
    with contextlib.ExitStack() as stack:

        def start(command, **options):
            process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start


@pytest.fixture
def link_mbps():
    return 1000


@pytest.fixture
def cluster(build_directory, cluster_directory, link_mbps, start_process):
    return Cluster(build_directory, cluster_directory, link_mbps, start_process)


@pytest.fixture
def lead(cluster):
    with coflow.Client(cluster.get_socket_path(0)) as client:
        yield client


@pytest.fixture
def senders(cluster):
    with (
        coflow.Client(cluster.get_socket_path(1)) as first,
        coflow.Client(cluster.get_socket_path(2)) as second,
    ):
        yield [first, second]
