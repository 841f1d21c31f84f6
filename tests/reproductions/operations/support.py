"""Runs clusters of unchanged coflowd processes, each with its own cluster file and key file."""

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
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from recovery_ids import RecoveryIds  # noqa: E402

EXIT_HOLDS, EXIT_BROKEN, EXIT_ERROR = 0, 1, 2
REPAIR_GAUGES = ("unrepaired_flows", "lagging_witnesses", "catching_up")
FIRST_PORT = 27000


class SetupError(Exception):
    """A precondition of the scenario does not hold."""


def wait_until(predicate, timeout, interval=0.1):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def asks_for_recovery(error: str | None) -> bool:
    """`error` is a result of `Cluster.check_flow` or `Cluster.check_new_coflow`."""
    return bool(error) and error.startswith("UnavailableError") and "coflow recover" in error


def is_quarantined(error: str | None) -> bool:
    """Whether `Cluster.check_flow` got the right bytes only with allow_unknown_status."""
    return bool(error) and error.startswith("OutcomeUnknownError") and error.endswith(": delivered")


def make_payload(coflow_id, flow_id, size):
    return random.Random(f"{coflow_id}/{flow_id}").randbytes(size)


class Cluster:
    def __init__(self, build_directory, directory, settings=""):
        self.build_directory = Path(build_directory)
        self.directory = Path(directory)
        self.settings = settings
        self.processes = {}
        self.clients = {}
        self.directory_names = {}  # Overrides the name of a host's directory.
        self.name_prefix = "h"  # Of the hosts' names in the cluster file.
        self.ports = {}  # Overrides FIRST_PORT + host.
        self.recovery_ids = RecoveryIds()
        self.key_path = self.directory / "cluster.key"
        self.run_key_command("generate")

    def run_key_command(self, command, *arguments, path=None):
        subprocess.run(
            [
                self.build_directory / "bin/coflow",
                "key",
                command,
                path or self.key_path,
                *arguments,
            ],
            check=True,
            capture_output=True,
            timeout=30,
        )

    def get_path(self, host, name):
        host_directory = self.directory / self.directory_names.get(host, f"h{host}")
        host_directory.mkdir(exist_ok=True)
        return host_directory / name

    def write_cluster_file(self, host, listed_hosts, settings=None):
        """Writes the cluster file of `host`, with an entry for each of `listed_hosts`."""
        text = (self.settings if settings is None else settings) + "\n"
        for listed in sorted(listed_hosts):
            text += (
                f'[[hosts]]\nid = {listed}\nname = "{self.name_prefix}{listed}"\n'
                f'address = "127.0.0.1:{self.ports.get(listed, FIRST_PORT + listed)}"\n'
                f"{self.recovery_ids.format_key(listed) if listed == host else ''}\n"
            )
        self.get_path(host, "cluster.toml").write_text(text)
        if not self.get_path(host, "cluster.key").exists():
            self.copy_key_file(host)

    def copy_key_file(self, host):
        shutil.copy(self.key_path, self.get_path(host, "cluster.key"))

    def start_host(self, host, waits=True, command_prefix=()):
        with open(self.get_path(host, "daemon.log"), "ab") as log:
            self.processes[host] = subprocess.Popen(
                [
                    *command_prefix,
                    self.build_directory / "bin/coflowd",
                    "--host",
                    f"{self.name_prefix}{host}",
                    "--cluster",
                    self.get_path(host, "cluster.toml"),
                    "--data-directory",
                    self.get_path(host, "data"),
                    "--socket",
                    self.get_path(host, "socket"),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        if waits:
            self.wait_for_start(host)

    def wait_for_start(self, host):
        process = self.processes[host]
        wait_until(
            lambda: process.poll() is not None or self.run_command(host, "status").returncode == 0,
            30,
            0.02,
        )
        require_condition(
            process.poll() is None, f"host {host} did not start: {self.read_log(host)[-500:]}"
        )

    def start_hosts(self, hosts):
        for host in hosts:
            self.write_cluster_file(host, hosts)
            self.start_host(host, waits=False)
        for host in hosts:
            self.wait_for_start(host)

    def stop_host(self, host, signal_number=signal.SIGTERM):
        if client := self.clients.pop(host, None):
            client.close(0)
        process = self.processes.pop(host)
        process.send_signal(signal_number)
        return process.wait(60)

    def erase_data_directory(self, host):
        shutil.rmtree(self.get_path(host, "data"))

    def create_backup(self, host: int) -> None:
        shutil.copytree(self.get_path(host, "data"), self.get_path(host, "backup"))

    def restore_backup(self, host: int) -> None:
        self.erase_data_directory(host)
        self.get_path(host, "backup").rename(self.get_path(host, "data"))

    def restart_host(self, host: int) -> None:
        self.stop_host(host)
        self.start_host(host)

    def restart_hosts_in_turn(self, hosts) -> None:
        """Follows docs/operations.md. It upgrades the hosts if `build_directory` has changed."""
        for host in hosts:
            self.require_repair()
            self.run_command(host, "drain", "--timeout", "1s")
            self.restart_host(host)
        self.require_repair()

    def start_release(self, build_directory: Path, hosts) -> None:
        """Starts `hosts` with an earlier release. Later starts use the build under test."""
        current_directory, self.build_directory = self.build_directory, build_directory.resolve()
        self.start_hosts(hosts)
        self.build_directory = current_directory
        self.require_repair()

    def get_history_state(self, host: int) -> str:
        return json.loads(self.run_command(host, "metrics", "--json").stdout)["history"]["state"]

    def run_recover(self, host: int, *flags: str) -> subprocess.CompletedProcess:
        """Runs `coflow recover`, and repeats it with the recovery_id that its error requests."""
        result = self.run_command(host, "recover", *flags)
        if self.recovery_ids.apply_request(
            host, result.stderr, self.get_path(host, "cluster.toml")
        ):
            print(f"host {host} needs a recovery_id")
            self.reload_host(host)
            result = self.run_command(host, "recover", *flags)
        return result

    def recover_hosts(self, *flags: str, hosts=None) -> list[int]:
        """Runs `coflow recover` on each host that asks for it, until all are ready. Returns those."""
        hosts, recovered_hosts, errors = list(hosts or self.processes), [], {}

        def recover_waiting_hosts() -> bool:
            states = {host: self.get_history_state(host) for host in hosts}
            for host in [host for host in hosts if states[host] == "needs_recovery"]:
                result = self.run_recover(host, *flags)
                errors[host] = result.stderr
                if "restart it" in result.stderr:
                    self.restart_host(host)
                recovered_hosts.extend([host] * (result.returncode == 0))
            return set(states.values()) == {"ready"}

        if not wait_until(recover_waiting_hosts, 60):
            states = {host: self.get_history_state(host) for host in hosts}
            raise SetupError(f"the hosts are {states} after coflow recover, which gave {errors}")
        print("recovered hosts:", recovered_hosts)
        return recovered_hosts

    def reload_host(self, host, listed_hosts=None):
        if listed_hosts is not None:
            self.write_cluster_file(host, listed_hosts)
        result = self.run_command(host, "reload")
        require_condition(result.returncode == 0, f"reload of host {host}: {result.stderr}")

    def drain_and_remove_host(self, host: int) -> None:
        """Follows docs/operations.md, without an entry in removed_host_ids."""
        drained = self.run_command(host, "drain", "--timeout", "40s")
        require_condition(drained.returncode == 0, f"drain of host {host}: {drained.stdout}")
        self.stop_host(host)
        self.erase_data_directory(host)
        for other_host in self.processes:
            self.reload_host(other_host, self.processes)
        require_condition(self.wait_for_repair(), f"the gauges are not 0 without host {host}")

    def make_command(self, host, *arguments):
        return [
            self.build_directory / "bin/coflow",
            *map(str, arguments),
            "--socket",
            self.get_path(host, "socket"),
        ]

    def run_command(self, host, *arguments, timeout=120):
        return subprocess.run(
            self.make_command(host, *arguments),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def read_log(self, host):
        return self.get_path(host, "daemon.log").read_text(errors="replace")

    def get_metrics(self, host):
        result = self.run_command(host, "metrics", "--json")
        require_condition(result.returncode == 0, f"metrics of host {host}: {result.stdout}")
        return json.loads(result.stdout)["node"]

    def get_nonzero_gauges(self, names=REPAIR_GAUGES):
        return {
            (host, name): value
            for host in list(self.processes)
            for name, value in self.get_metrics(host).items()
            if name in names and value
        }

    def wait_for_repair(self, timeout=60):
        """Returns whether REPAIR_GAUGES became 0 on every running host."""
        return wait_until(lambda: not self.get_nonzero_gauges(), timeout, 0.2)

    def require_repair(self) -> None:
        if not self.wait_for_repair():
            raise SetupError(f"the gauges stay at {self.get_nonzero_gauges()}")

    def get_client(self, host):
        import coflow

        if host not in self.clients:
            self.clients[host] = coflow.Client(str(self.get_path(host, "socket")))
        return self.clients[host]

    def store_coflow(self, coflow_id, lead, sender, receiver, size=50_000, timeout=10):
        """Completes a coflow with one flow, and returns its spec and the acknowledged bytes."""
        import coflow

        flows = [coflow.ExpectedFlow(0, receiver, sender)]
        spec = self.get_client(lead).create_spec(coflow_id, flows, timeout=timeout)
        self.get_client(lead).open(spec, flows)
        payload = make_payload(coflow_id, 0, size)
        self.get_client(sender).send(spec, 0, payload, receiver).wait(timeout + 10)
        return spec, payload

    def check_new_coflow(self, coflow_id: int, sender: int, receiver: int) -> str | None:
        """Returns None if a new coflow completes and delivers its bytes, and otherwise the error."""
        import coflow

        try:
            flow = self.store_coflow(coflow_id, receiver, sender, receiver)
        except (coflow.CoflowError, TimeoutError) as error:
            return f"{type(error).__name__}: {error}"
        return self.check_flow(receiver, *flow)

    def check_flow(self, receiver, spec, payload):
        """Returns None if `receiver` delivers `payload` as flow 0, and otherwise the error."""
        error = self.read_flow(receiver, spec, payload, allow_unknown_status=False)
        if error and error.startswith("OutcomeUnknownError"):
            error += "; with allow_unknown_status: " + (
                self.read_flow(receiver, spec, payload, allow_unknown_status=True) or "delivered"
            )
        return error

    def read_flow(self, receiver, spec, payload, allow_unknown_status):
        import coflow

        try:
            result = self.get_client(receiver).read(spec, allow_unknown_status=allow_unknown_status)
        except coflow.CoflowError as error:
            return f"{type(error).__name__}: {error}"
        if 0 in result.flows and bytes(result.flows[0]) == payload:
            return None
        return f"status {result.status}, flows {list(result.flows)}"

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        for client in self.clients.values():
            client.close(0)


def run_scenario(scenario, description, settings="", add_options=None):
    """Runs `scenario(cluster, options)`, which returns a description of the violation or None."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--print-logs", action="store_true", help="print each daemon's log")
    if add_options:
        add_options(parser)
    options = parser.parse_args()
    if os.environ.get("COFLOW_TEST_IN_NAMESPACE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv],
            {**os.environ, "COFLOW_TEST_IN_NAMESPACE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_ERROR))
    sys.path.insert(0, str(options.build_directory.resolve() / "python"))
    directory = tempfile.mkdtemp(prefix="coflow-")
    cluster = None
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster = Cluster(options.build_directory.resolve(), directory, settings)
        violation = scenario(cluster, options)
        verdict = f"BROKEN: {violation}" if violation else "HOLDS"
        exit_code = EXIT_BROKEN if violation else EXIT_HOLDS
    except Exception as error:
        traceback.print_exc()
        verdict, exit_code = f"COULD NOT RUN: {error}", EXIT_ERROR
    finally:
        if cluster:
            cluster.close()
        if options.print_logs:
            for path in sorted(Path(directory).glob("h*/daemon.log")):
                print(f"--- {path.parent.name}\n{path.read_text(errors='replace')}", end="")
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
