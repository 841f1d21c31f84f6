"""Shared code of the reproductions: namespaces, a cluster of daemons, and the verdict."""

import argparse
import contextlib
import os
import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"


class SetupError(Exception):
    """The scenario could not be established, so there is no verdict."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout, interval=0.01):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


class Cluster:
    """Daemons on loopback, with default settings unless `settings` has lines of TOML."""

    def __init__(self, build_directory, directory, host_count=3, settings=()):
        self.build_directory = build_directory
        self.directory = directory
        self.cli_path = build_directory / "bin/coflow"
        self.daemon_path = build_directory / "bin/coflowd"
        self.cluster_file = directory / "cluster.toml"
        self.daemons = {}
        self._processes = []
        key_command = [self.cli_path, "key", "generate", directory / "cluster.key"]
        subprocess.run(key_command, check=True, capture_output=True)
        lines = list(settings)
        for host in range(host_count):
            lines += ["[[hosts]]", f"id = {host}", f'name = "host{host}"']
            lines += [f'address = "127.0.0.1:{25000 + host}"', f'data_directory = "data{host}"']
            lines += [f'socket_path = "{self.get_socket_path(host)}"']
        self.cluster_file.write_text("\n".join(lines) + "\n")

    def get_socket_path(self, host):
        return str(self.directory / f"host{host}.sock")

    def get_data_directory(self, host):
        return self.directory / f"data{host}"

    def start_process(self, command, **options):
        process = subprocess.Popen(list(map(str, command)), **options)
        self._processes.append(process)
        return process

    def start_host(self, host, **options):
        command = [self.daemon_path, "--cluster", self.cluster_file, "--host", host]
        with open(self.directory / f"host{host}.log", "ab") as log:
            daemon = self.start_process(command, stdout=log, stderr=log, **options)
        self.daemons[host] = daemon

        def accepts_clients():
            with socket.socket(socket.AF_UNIX) as probe, contextlib.suppress(OSError):
                probe.settimeout(5)
                probe.connect(self.get_socket_path(host))
                return probe.recv(1)

        require(wait_until(accepts_clients, 30, 0.002), f"host {host} did not start within 30 s")

    def stop_host(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        self.daemons[host].wait(60)

    def signal_host(self, host, signal_number):
        self.daemons[host].send_signal(signal_number)

    def start_cli(self, host, *arguments, **options):
        environment = {**os.environ, "COFLOW_SOCKET": self.get_socket_path(host)}
        defaults = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "text": True}
        defaults |= {"stderr": subprocess.PIPE, "env": environment, "cwd": self.directory}
        return self.start_process([self.cli_path, *arguments], **(defaults | options))

    def run_cli(self, host, *arguments, timeout=60, **options):
        return finish_process(self.start_cli(host, *arguments, **options), timeout)

    def connect_client(self, host, **options):
        import coflow

        return coflow.Client(self.get_socket_path(host), **options)

    def compile_program(self, name, source):
        """Compiles a C or C++ source, by the suffix of `name`, against the build's library."""
        source_path = self.directory / name
        source_path.write_text(source)
        program = source_path.with_suffix("")
        library_directory = self.build_directory / "lib"
        command = ["cc"] if name.endswith(".c") else ["c++", "-std=c++20"]
        command += ["-O1", "-g", "-pthread", "-Iinclude", source_path, "-o", program]
        command += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lcoflow"]
        subprocess.run(command, check=True)
        return program

    @contextlib.contextmanager
    def mount_fuse(self):
        """Yields a mount point of the checkout's FUSE mirror, and the process of its server."""
        backing_directory, mount_point = self.directory / "backing", self.directory / "mount"
        backing_directory.mkdir()
        mount_point.mkdir()
        command = [sys.executable, "tests/python/faulty_file_system.py", backing_directory]
        server = self.start_process([*command, mount_point, self.directory])
        try:
            require(wait_until(lambda: os.path.ismount(mount_point), 10), "cannot mount FUSE")
            yield mount_point, server
        finally:
            server.kill()
            server.wait()
            subprocess.run(["umount", "--lazy", mount_point])

    def stop_processes(self):
        for process in self._processes:
            if process.poll() is None:
                process.kill()
                process.wait()


def finish_process(process, timeout=60):
    stdout, stderr = process.communicate(timeout=timeout)
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def describe_result(result):
    return f"exit {result.returncode}: {((result.stdout or '') + (result.stderr or '')).strip()}"


def run_reproduction(scenario, description, host_count=3, settings=()):
    """Runs `scenario(cluster, is_control)`, which returns a list of violations, and exits."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-directory", type=pathlib.Path, default=pathlib.Path("build"))
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    arguments = parser.parse_args()
    exit_status, verdict = 2, "COULD NOT RUN"
    try:
        if NAMESPACE_VARIABLE not in os.environ:
            require(os.geteuid() == 0, "the script needs root")
            os.environ[NAMESPACE_VARIABLE] = "1"
            os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv])
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        build_directory = arguments.build_directory.resolve()
        os.environ["PYTHONPATH"] = str(build_directory / "python")
        sys.path.insert(0, os.environ["PYTHONPATH"])
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with tempfile.TemporaryDirectory(prefix="coflow-") as directory:
            cluster = Cluster(build_directory, pathlib.Path(directory), host_count, settings)
            try:
                for host in range(host_count):
                    cluster.start_host(host)
                violations = scenario(cluster, arguments.control)
            finally:
                cluster.stop_processes()
        exit_status = 1 if violations else 0
        verdict = "BROKEN: " + "; ".join(violations) if violations else "HOLDS"
    except BaseException:
        traceback.print_exc()
    print(verdict, flush=True)
    os._exit(exit_status)
