"""Switches a cluster of operations/support.py between 0.3.0 and the build under test."""

import shutil
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

from operations.support import make_payload, require_condition, run_scenario  # noqa: E402

HOSTS = range(5)


class Upgrades:
    def __init__(self, cluster, options):
        require_condition(options.old_build_directory, "--old-build-directory is required")
        self.cluster = cluster
        self.new_build_directory = cluster.build_directory
        self.old_build_directory = options.old_build_directory.resolve()

    def stop_hosts(self):
        if self.cluster.processes:
            time.sleep(1)
        for host in list(self.cluster.processes):
            self.cluster.stop_host(host)

    def start_hosts(self, build_directory, hosts, delay=0):
        self.stop_hosts()
        time.sleep(delay)
        self.cluster.build_directory = build_directory
        for host in reversed(hosts):
            self.cluster.write_cluster_file(host, HOSTS)
            self.cluster.start_host(host)
        time.sleep(3)

    def start_old_release(self, hosts=HOSTS):
        self.start_hosts(self.old_build_directory, hosts)

    def start_new_release(self, delay=0):
        """Leaves all hosts stopped for `delay` seconds first."""
        self.start_hosts(self.new_build_directory, HOSTS, delay)

    def create_backups(self, hosts):
        self.stop_hosts()
        for host in hosts:
            self.cluster.create_backup(host)

    def restore_backups(self, hosts):
        self.stop_hosts()
        for host in hosts:
            self.cluster.erase_data_directory(host)
            shutil.copytree(*(self.cluster.get_path(host, name) for name in ("backup", "data")))

    def open_coflow(self, coflow_id, lead, timeout="10s"):
        opened = self.cluster.run_command(lead, "open", "--id", coflow_id, "--timeout", timeout)
        require_condition(opened.returncode == 0, f"open: {opened.stderr}")
        return opened.stdout.strip()

    def send_flow(self, spec, sender):
        """Sends flow 0 to the lead, and returns the acknowledged bytes."""
        payload = make_payload(spec, 0, 50_000)
        path = self.cluster.directory / f"source-{hash(spec):x}"
        path.write_bytes(payload)
        sent = self.cluster.run_command(sender, "send", spec, 0, path)
        require_condition(sent.returncode == 0, f"send: {sent.stderr}")
        return payload

    def store_coflow(self, coflow_id, sender, receiver):
        spec = self.open_coflow(coflow_id, receiver)
        return spec, self.send_flow(spec, sender)

    def check_flow(self, receiver, spec, payload):
        import coflow

        return self.cluster.check_flow(receiver, coflow.Spec(spec), payload)


def run_upgrade_scenario(scenario, description, settings=""):
    def add_options(parser):
        parser.add_argument("--old-build-directory", type=Path, help="a build of 0.3.0")

    run_scenario(scenario, description, settings=settings, add_options=add_options)
