#!/usr/bin/env python3
"""Runs the daemons and jobs of some hosts, and injects their share of a seeded fault schedule.

Give every machine the same options, except for --hosts. After a power loss, run the same command
again. Afterwards, pass every host's history to check_audit.py.
"""

import argparse
import concurrent.futures
import multiprocessing
import random
import shutil
import signal
import subprocess
import time
import tomllib
from operator import itemgetter
from pathlib import Path

from audit_history import History
from audit_job import FINAL_READ_SECONDS, SETTLE_SECONDS, run_job

FAULT_KINDS = ["kill", "empty-disk", "pause", "old-disk", "kill-with-job", "terminate"]


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Host:
    def __init__(self, options: argparse.Namespace, host_id: int) -> None:
        self.options = options
        self.host_id = host_id
        self.data_directory = options.data_directory / f"host{host_id}"
        self.socket_path = f"{self.data_directory}.sock"
        self.history = History(options.output_directory / f"host{host_id}.history")

    def start_daemon(self) -> None:
        command = [self.options.coflowd, "--cluster", self.options.cluster]
        command += ["--host", str(self.host_id), "--socket", self.socket_path]
        command += ["--data-directory", self.data_directory]
        with (self.options.output_directory / f"host{self.host_id}.log").open("a") as log:
            self.daemon = subprocess.Popen(command, stderr=log)

    def start_job(self) -> None:
        context = multiprocessing.get_context("spawn")
        self.job = context.Process(target=run_job, args=(self.options, self.socket_path))
        self.job.start()

    def stop_daemon(self, signal_number: int = signal.SIGKILL) -> None:
        if self.daemon.poll() is not None:
            self.history.append_record("crash", process="daemon", code=self.daemon.returncode)
        self.daemon.send_signal(signal_number)
        self.daemon.wait()

    def kill_job(self) -> None:
        if self.job.exitcode is not None:
            self.history.append_record("crash", process="job", code=self.job.exitcode)
        self.job.kill()
        self.job.join()

    def inject_fault(self, kind: str, duration: float) -> None:
        self.history.append_record("fault", fault=kind, duration=duration)
        if kind == "pause":
            self.daemon.send_signal(signal.SIGSTOP)
            time.sleep(duration)
            self.daemon.send_signal(signal.SIGCONT)
            return
        if kind == "old-disk":
            snapshot = self.data_directory.with_suffix(".old")
            self.daemon.send_signal(signal.SIGSTOP)
            time.sleep(0.1)  # Lets the system calls that are in progress return.
            subprocess.run(["cp", "-a", self.data_directory, snapshot], check=True)
            self.daemon.send_signal(signal.SIGCONT)
            # A later power loss must not damage the snapshot.
            subprocess.run(["sync", snapshot, *snapshot.rglob("*")], check=True)
            time.sleep(duration)
            self.stop_daemon()
            shutil.rmtree(self.data_directory)
            snapshot.rename(self.data_directory)
        else:
            self.stop_daemon(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
            if kind == "empty-disk":
                shutil.rmtree(self.data_directory)
            if kind == "kill-with-job":
                self.kill_job()
                self.start_job()
            time.sleep(duration)
        self.start_daemon()
        self.history.append_record("restart")

    def run_schedule(self) -> None:
        options = self.options
        rng = random.Random(options.seed)
        self.start_daemon()
        self.start_job()
        try:
            for index in range(1, int(options.duration / options.fault_interval)):
                fault_time = options.start_at + index * options.fault_interval
                victim = rng.randrange(len(options.job_addresses))
                duration = rng.uniform(*options.fault_duration)
                if victim == self.host_id and fault_time > time.time():
                    sleep_until(fault_time)
                    self.inject_fault(options.faults[(index - 1) % len(options.faults)], duration)
            sleep_until(options.start_at + options.duration + SETTLE_SECONDS + FINAL_READ_SECONDS)
            self.history.append_record("end")
        finally:
            self.kill_job()
            self.stop_daemon()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--coflowd", required=True, help="path of the daemon")
    add_option("--cluster", type=Path, required=True, help="cluster file with host ids from 0")
    add_option("--data-directory", type=Path, required=True, help="for the daemons' data")
    add_option("--output-directory", type=Path, required=True, help="for histories and logs")
    add_option("--hosts", type=int, nargs="+", help="host ids of this machine; default: all")
    add_option("--bind-address", help="IP address on which the jobs listen; default: the host's")
    add_option("--start-at", type=float, default=time.time() + 3, help="Unix time of the start")
    add_option("--duration", type=float, default=90, help="seconds of arrivals")
    add_option("--seed", type=int, default=1)
    add_option("--gather-rate", type=float, default=20, help="per host and second")
    add_option("--stored-rate", type=float, default=10, help="per host and second")
    add_option("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS, help="used in turn")
    add_option("--fault-interval", type=float, default=8, help="seconds between faults' starts")
    add_option("--fault-duration", type=float, nargs=2, default=[0, 3], help="range in seconds")
    options = parser.parse_args()
    # Jobs exchange specs over TCP, on the port number that their daemon uses for UDP.
    hosts = sorted(tomllib.loads(options.cluster.read_text())["hosts"], key=itemgetter("id"))
    addresses = [host["address"].rsplit(":", 1) for host in hosts]
    options.job_addresses = [(name.strip("[]"), int(port)) for name, port in addresses]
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
