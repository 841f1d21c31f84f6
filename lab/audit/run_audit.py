#!/usr/bin/env python3
"""Runs the daemons and jobs of some hosts, and injects their share of a seeded fault schedule.

Give every machine the same options, except for --hosts. After a power loss, run the same command
again. Afterwards, pass every host's history to check_audit.py.
"""

import argparse
import concurrent.futures
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from operator import itemgetter
from pathlib import Path

from audit_history import History
from audit_job import FINAL_READ_SECONDS, SETTLE_SECONDS, run_job
from audit_membership import Membership, parse_change

FAULT_KINDS = ["kill", "empty-disk", "pause", "old-disk", "kill-with-job", "terminate", "throttle"]
UNAVAILABLE_EXIT_STATUS = 5
# The fault "throttle" stops and continues a node for these times, which makes leads shed queries.
THROTTLE_STOP_SECONDS = 0.1
THROTTLE_RUN_SECONDS = 0.002


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Host:
    def __init__(self, options: argparse.Namespace, host_id: int) -> None:
        self.options = options
        self.host_id = host_id
        self.data_directory = options.data_directory / f"host{host_id}"
        self.socket_path = self.data_directory.with_suffix(".sock")
        self.cluster_file = self.data_directory.with_suffix(".toml")
        self.log_path = options.output_directory / f"host{host_id}.log"
        self.history = History(options.output_directory / f"host{host_id}.history")
        self.membership: Membership = options.membership
        self.is_embedded = host_id in options.embedded_hosts

    def start_node(self) -> None:
        if self.is_embedded:
            self.start_job()
            return
        command = [self.options.coflowd, "--cluster", self.cluster_file]
        command += ["--host", str(self.host_id), "--socket", self.socket_path]
        command += ["--data-directory", self.data_directory]
        with self.log_path.open("a") as log:
            self.daemon = subprocess.Popen(command, stderr=log)

    def start_job(self) -> None:
        arguments = (self.options, self.host_id, self.data_directory)
        self.job = multiprocessing.get_context("spawn").Process(target=run_job, args=arguments)
        self.job.start()

    def signal_node(self, signal_number: int) -> None:
        if not self.is_embedded:
            self.daemon.send_signal(signal_number)
        elif self.job.pid and self.job.is_alive():
            os.kill(self.job.pid, signal_number)

    def stop_node(self, signal_number: int = signal.SIGKILL) -> None:
        if self.is_embedded:
            self.kill_job()
            return
        if self.daemon.poll() is not None:
            self.history.append_record("crash", process="daemon", code=self.daemon.returncode)
        self.daemon.send_signal(signal_number)
        self.daemon.wait()

    def kill_job(self) -> None:
        if self.job.exitcode is not None:
            self.history.append_record("crash", process="job", code=self.job.exitcode)
        self.job.kill()
        self.job.join()

    def run_command(self, *arguments: str) -> int:
        """Runs the `coflow` program beside --coflowd on this node, and returns its exit status."""
        command = [
            self.options.coflowd.with_name("coflow"),
            *arguments,
            "--socket",
            self.socket_path,
        ]
        with self.log_path.open("a") as log:
            return subprocess.run(command, stdout=log, stderr=log).returncode

    def write_cluster_file(self) -> None:
        self.membership.write_cluster_file(self.options.cluster, self.cluster_file, time.time())

    def follow_membership(self, start_time: float) -> None:
        """Reloads the cluster file after each addition or removal of another host."""
        offsets = {c.offset for c in self.membership.changes if c.kind in ("add", "remove")}
        for change_time in sorted(self.options.start_at + offset for offset in offsets):
            if start_time < change_time < self.membership.get_leave_time(self.host_id):
                sleep_until(change_time + 0.01)
                self.write_cluster_file()
                while (code := self.run_command("reload")) == UNAVAILABLE_EXIT_STATUS:
                    time.sleep(0.5)
                self.history.append_record("command", name="reload", code=code)

    def inject_fault(self, kind: str, duration: float) -> None:
        self.history.append_record("fault", fault=kind, duration=duration)
        if kind == "pause":
            self.signal_node(signal.SIGSTOP)
            time.sleep(duration)
            self.signal_node(signal.SIGCONT)
            return
        if kind == "throttle":
            end_time = time.time() + duration
            while time.time() < end_time:
                self.signal_node(signal.SIGSTOP)
                time.sleep(THROTTLE_STOP_SECONDS)
                self.signal_node(signal.SIGCONT)
                time.sleep(THROTTLE_RUN_SECONDS)
            return
        if kind == "old-disk":
            snapshot = self.data_directory.with_suffix(".old")
            shutil.rmtree(snapshot, ignore_errors=True)  # A power loss can leave one behind.
            self.signal_node(signal.SIGSTOP)
            time.sleep(0.1)  # Lets the system calls that are in progress return.
            subprocess.run(["cp", "-a", self.data_directory, snapshot], check=True)
            self.signal_node(signal.SIGCONT)
            # A later power loss must not damage the snapshot.
            subprocess.run(["sync", snapshot, *snapshot.rglob("*")], check=True)
            time.sleep(duration)
            self.stop_node()
            self.delete_data_directory()
            snapshot.rename(self.data_directory)
        else:
            self.stop_node(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            if kind == "empty-disk":
                self.delete_data_directory()
            if kind == "kill-with-job" and not self.is_embedded:
                self.kill_job()
                self.start_job()
            time.sleep(duration)
        self.history.append_record("restart")
        self.start_node()

    def delete_data_directory(self) -> None:
        self.history.append_record("disk_loss")
        shutil.rmtree(self.data_directory)

    def inject_faults(self, end_time: float) -> None:
        options = self.options
        rng = random.Random(options.seed)
        for index in range(1, int(options.duration / options.fault_interval)):
            fault_time = options.start_at + index * options.fault_interval
            victim = rng.choice(self.membership.list_active_hosts(fault_time))
            duration = rng.uniform(*options.fault_duration)
            if victim == self.host_id and time.time() < fault_time < end_time:
                sleep_until(fault_time)
                self.inject_fault(options.faults[(index - 1) % len(options.faults)], duration)

    def run_schedule(self) -> None:
        options = self.options
        run_end_time = options.start_at + options.duration + SETTLE_SECONDS + FINAL_READ_SECONDS
        end_time = min(run_end_time, self.membership.get_leave_time(self.host_id))
        if time.time() > end_time:
            return
        sleep_until(self.membership.get_add_time(self.host_id))
        threading.Thread(target=self.follow_membership, args=(time.time(),), daemon=True).start()
        self.write_cluster_file()
        self.history.append_record("restart")
        self.start_node()
        if not self.is_embedded:
            self.start_job()
        try:
            self.inject_faults(end_time)
            sleep_until(end_time)
            if end_time == self.membership.get_time(self.host_id, "drain"):
                self.history.append_record("fault", fault="drain")
                removal_time = min(run_end_time, self.membership.get_time(self.host_id, "remove"))
                timeout = f"{int(removal_time - time.time())}s"
                code = self.run_command("drain", "--timeout", timeout)
                self.history.append_record("command", name="drain", code=code)
                if code != 0:
                    self.history.append_record("disk_loss")
            elif end_time < run_end_time:
                self.history.append_record("fault", fault="permanent loss")
                self.history.append_record("disk_loss")
            removal_time = self.membership.get_time(self.host_id, "remove")
            self.history.append_record(
                "end", has_left=end_time < run_end_time, removal_time=removal_time
            )
        finally:
            if not self.is_embedded:
                self.kill_job()
            self.stop_node()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--coflowd", type=Path, required=True, help="path of the daemon")
    add_option("--cluster", type=Path, required=True, help="cluster file with host ids from 0")
    add_option("--data-directory", type=Path, required=True, help="for the daemons' data")
    add_option("--output-directory", type=Path, required=True, help="for histories and logs")
    add_option("--hosts", type=int, nargs="+", help="host ids of this machine; default: all")
    add_option("--bind-address", help="IP address on which the jobs listen; default: the host's")
    add_option("--start-at", type=float, default=time.time() + 3, help="Unix time of the start")
    add_option("--duration", type=float, default=90, help="seconds of arrivals")
    add_option("--seed", type=int, default=1)
    add_option("--gather-rate", type=float, default=20, help="per host and second")
    add_option("--limited-rate", type=float, default=5, help="gathers from limited workers")
    add_option("--stored-rate", type=float, default=10, help="per host and second")
    add_option("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS, help="used in turn")
    add_option("--fault-interval", type=float, default=8, help="seconds between faults' starts")
    add_option("--fault-duration", type=float, nargs=2, default=[0, 3], help="range in seconds")
    add_option("--embedded-hosts", type=int, nargs="+", default=[], help="hosts without a daemon")
    add_option(
        "--changes",
        type=parse_change,
        nargs="+",
        default=[],
        help="of the membership, as KIND:HOST@SECONDS; KIND is add, drain, lose or remove",
    )
    options = parser.parse_args()
    # Jobs exchange specs over TCP, on the port number that their daemon uses for UDP.
    hosts = sorted(tomllib.loads(options.cluster.read_text())["hosts"], key=itemgetter("id"))
    addresses = [host["address"].rsplit(":", 1) for host in hosts]
    options.job_addresses = [(name.strip("[]"), int(port)) for name, port in addresses]
    options.membership = Membership(len(hosts), options.start_at, options.changes)
    return options


def main() -> None:
    options = parse_options()
    options.data_directory.mkdir(parents=True, exist_ok=True)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    hosts = [Host(options, index) for index in options.hosts or range(len(options.job_addresses))]
    with concurrent.futures.ThreadPoolExecutor(len(hosts)) as executor:
        list(executor.map(Host.run_schedule, hosts))


if __name__ == "__main__":
    main()
