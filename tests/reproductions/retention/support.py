"""Shared code of the retention reproductions: namespaces, a cluster of daemons, and verdicts."""

import argparse
import contextlib
import fcntl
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


EXIT_HOLDS, EXIT_BROKEN, EXIT_NOT_RUN = 0, 1, 2
FIRST_PORT = 21000
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_IN_NAMESPACE"
FS_IOC_SHUTDOWN = 0x8004587D  # The same request for ext4 and XFS.
SHUTDOWN_FLAG_NO_LOG_FLUSH = 2
HEALTH_GAUGES = ("unrepaired_flows", "lagging_witnesses", "catching_up")


class SetupError(Exception):
    """A precondition of the reproduction was not met, so there is no verdict."""


def parse_arguments(description, add_arguments=None):
    """Parses the command line, enters private namespaces, and adds the build to sys.path."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build-directory", type=pathlib.Path, default="./build")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    arguments = parser.parse_args()
    arguments.build_directory = arguments.build_directory.resolve()
    if os.geteuid() != 0 or not (arguments.build_directory / "bin/coflowd").exists():
        print(f"COULD NOT RUN: needs root and {arguments.build_directory}/bin/coflowd")
        sys.exit(EXIT_NOT_RUN)
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sys.path.insert(0, str(arguments.build_directory / "python"))
    return arguments


START_TIME = time.monotonic()


def print_step(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def wait_until(predicate, timeout, interval=0.1):
    """Returns False if predicate() stays false for `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def generate_payload(seed, size):
    return random.Random(str(seed)).randbytes(size)


def generate_payloads(sizes):
    return {flow_id: generate_payload(flow_id, size) for flow_id, size in enumerate(sizes)}


def repeat_sends(handles, send_flow, timeout):
    """Calls send_flow(flow_id) after each outcome_unknown. Returns the ids that did not succeed."""
    import coflow

    deadline = time.monotonic() + timeout
    while handles and time.monotonic() < deadline:
        for flow_id, handle in list(handles.items()):
            try:
                handle.wait(0.2)
                del handles[flow_id]
            except coflow.OutcomeUnknownError:
                handles[flow_id] = send_flow(flow_id)
                time.sleep(0.2)
            except TimeoutError:
                pass
    return sorted(handles)


class Cluster:
    """Unchanged coflowd processes on the loopback interface of the current network namespace."""

    def __init__(self, build_directory, host_count, settings=(), host_settings=None):
        self.build_directory = build_directory
        self.host_ids = list(range(host_count))
        self.settings = list(settings)
        self.host_settings = host_settings or {}
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="coflow-"))
        self.daemons = {}
        self.clients = {}
        self.mount_points = []

    def __enter__(self):
        command = [self.build_directory / "bin/coflow", "key", "generate"]
        subprocess.run([*command, self.directory / "cluster.key"], check=True, capture_output=True)
        self.write_cluster_file()
        return self

    def __exit__(self, *exception):
        for daemon in self.daemons.values():
            daemon.kill()
            daemon.wait()
        for client in self.clients.values():
            client.close(0)
        for mount_point in self.mount_points:
            subprocess.run(["umount", "-l", mount_point], check=False)
        if log_directory := os.environ.get("COFLOW_REPRODUCTION_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for log_path in self.directory.glob("*.log"):
                shutil.copy(log_path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def write_cluster_file(self, omitted_host_ids=()):
        lines = list(self.settings)
        for host_id in self.host_ids:
            if host_id in omitted_host_ids:
                continue
            lines += ["[[hosts]]", f"id = {host_id}", f'name = "host{host_id}"']
            lines += [f'address = "127.0.0.1:{FIRST_PORT + host_id}"']
            lines += [f'data_directory = "{self.get_data_directory(host_id)}"']
            lines += [f'socket_path = "{self.get_socket_path(host_id)}"']
            lines += self.host_settings.get(host_id, [])
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")

    def get_socket_path(self, host_id):
        return str(self.directory / f"host{host_id}.sock")

    def get_data_directory(self, host_id):
        return self.directory / f"data{host_id}"

    def read_log(self, host_id):
        return (self.directory / f"host{host_id}.log").read_text(errors="replace")

    def start_host(self, host_id, command_prefix=()):
        import coflow

        command = [*command_prefix, self.build_directory / "bin/coflowd"]
        command += ["--cluster", self.directory / "cluster.toml", "--host", str(host_id)]
        with open(self.directory / f"host{host_id}.log", "a") as log_file:
            daemon = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.daemons[host_id] = daemon

        def accepts_clients():
            require_condition(
                daemon.poll() is None, f"host {host_id} exited: {self.read_log(host_id)[-500:]}"
            )
            with contextlib.suppress(coflow.UnavailableError):
                coflow.Client(self.get_socket_path(host_id)).close()
                return True
            return False

        require_condition(wait_until(accepts_clients, 30, 0.02), f"host {host_id} did not start")

    def start_hosts(self):
        for host_id in self.host_ids:
            self.start_host(host_id)
        require_condition(self.wait_until_healthy(30), "the new cluster is not healthy after 30 s")

    def kill_host(self, host_id):
        daemon = self.daemons.pop(host_id)
        daemon.kill()
        daemon.wait()

    def stop_host(self, host_id):
        self.daemons[host_id].send_signal(signal.SIGTERM)
        self.daemons[host_id].wait(45)
        del self.daemons[host_id]

    def erase_disk(self, host_id):
        """Leaves the host without a data directory."""
        data_directory = self.get_data_directory(host_id)
        if data_directory in self.mount_points:
            subprocess.run(["umount", data_directory], check=True)
            self.mount_points.remove(data_directory)

        def try_removal():
            # A running daemon can create a file during the removal.
            shutil.rmtree(data_directory, ignore_errors=True)
            return not data_directory.exists()

        require_condition(wait_until(try_removal, 5), f"cannot remove {data_directory}")

    def mount_disk(self, host_id, file_system, size=320 << 20):
        """Mounts a new file system on a loop device as the host's data directory."""
        image_path = self.directory / f"disk{host_id}.img"
        image_path.unlink(missing_ok=True)
        with open(image_path, "wb") as image_file:
            image_file.truncate(size)
        subprocess.run([f"mkfs.{file_system}", "-q", image_path], check=True)
        data_directory = self.get_data_directory(host_id)
        data_directory.mkdir()
        subprocess.run(["mount", "-o", "loop", image_path, data_directory], check=True)
        self.mount_points.append(data_directory)
        data_directory.chmod(0o700)

    def fail_disk(self, host_id):
        """Shuts the file system of mount_disk down, so that open, read and write fail with EIO."""
        descriptor = os.open(self.get_data_directory(host_id), os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_FLAG_NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def get_client(self, host_id):
        import coflow

        if host_id not in self.clients:
            self.clients[host_id] = coflow.Client(self.get_socket_path(host_id))
        return self.clients[host_id]

    def close_client(self, host_id):
        if client := self.clients.pop(host_id, None):
            client.close(0)

    def run_cli(self, host_id, *arguments, timeout=60):
        return subprocess.run(
            [self.build_directory / "bin/coflow", *arguments],
            env={**os.environ, "COFLOW_SOCKET": self.get_socket_path(host_id)},
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def get_metrics(self, host_id):
        result = self.run_cli(host_id, "metrics", "--json")
        require_condition(result.returncode == 0, f"metrics of host {host_id}: {result.stderr}")
        metrics = json.loads(result.stdout)
        return {**metrics["node"], **metrics["store"], **metrics["process"]}

    def get_nonzero_gauges(self):
        """Returns {host_id: {gauge: value}} for the nonzero HEALTH_GAUGES of running hosts."""
        gauges_by_host = {}
        for host_id in sorted(self.daemons):
            metrics = self.get_metrics(host_id)
            if gauges := {name: metrics[name] for name in HEALTH_GAUGES if metrics[name]}:
                gauges_by_host[host_id] = gauges
        return gauges_by_host

    def get_metric_by_host(self, name):
        return {host_id: self.get_metrics(host_id)[name] for host_id in sorted(self.daemons)}

    def wait_until_healthy(self, timeout):
        return wait_until(lambda: not self.get_nonzero_gauges(), timeout, 0.3)

    def complete_coflow(self, coflow_id, lead, flows, timeout=60, **options):
        """`flows` maps a flow id to (sender, receiver, payload). Returns the spec."""
        import coflow

        expected_flows = [
            coflow.ExpectedFlow(flow_id, receiver, sender)
            for flow_id, (sender, receiver, _) in flows.items()
        ]
        lead_client = self.get_client(lead)
        spec = lead_client.create_spec(coflow_id, expected_flows, timeout=timeout, **options)
        lead_client.open(spec, expected_flows)
        handles = [
            self.get_client(sender).send(spec, flow_id, payload, receiver)
            for flow_id, (sender, receiver, payload) in flows.items()
        ]
        for handle in handles:
            handle.wait(timeout)
        return spec

    def replace_disks(self, *host_ids):
        """Kills the hosts that run, and restarts all of `host_ids` with empty data directories."""
        for host_id in host_ids:
            self.close_client(host_id)
            if host_id in self.daemons:
                self.kill_host(host_id)
            if self.get_data_directory(host_id) in self.mount_points or (
                self.get_data_directory(host_id).exists()
            ):
                self.erase_disk(host_id)
        for host_id in host_ids:
            self.start_host(host_id)

    def find_read_failure(self, host_id, spec, payloads):
        """Returns None if Read returns exactly `payloads`, and otherwise a description."""
        import coflow

        try:
            result = self.get_client(host_id).read(spec)
        except coflow.CoflowError as error:
            return f"{type(error).__name__}: {error}"
        if {flow_id: bytes(data) for flow_id, data in result.flows.items()} != payloads:
            return (
                f"Read returned status {result.status} and {len(result.flows)} flows, which differ "
                f"from the {len(payloads)} acknowledged ones"
            )
        return None

    def print_metrics(self, *names):
        metrics_by_host = {host_id: self.get_metrics(host_id) for host_id in sorted(self.daemons)}
        for name in names:
            values = {host_id: metrics[name] for host_id, metrics in metrics_by_host.items()}
            print_step(f"{name}: {values}")


def run_reproduction(check_promise):
    """`check_promise` returns (is_broken, message). Prints the verdict and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_NOT_RUN))
    try:
        is_broken, message = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error}", flush=True)
        sys.exit(EXIT_NOT_RUN)
    print(f"{'BROKEN' if is_broken else 'HOLDS'}: {message}", flush=True)
    sys.exit(EXIT_BROKEN if is_broken else EXIT_HOLDS)
