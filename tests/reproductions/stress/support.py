"""Shared code of the stress reproductions: a cluster of daemons, and a C++ shard server."""

import argparse
import collections
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback


SERVICE = "search"
FIRST_PORT = 25000
NAMESPACE_VARIABLE = "COFLOW_REPRODUCTION_NAMESPACE"

# Serves SERVICE on each socket in argv. A request starts with the reply size and the handler time.
SERVER_SOURCE = r"""
#include <coflow/client.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>

int main(int argc, char** argv) {
  alarm(1800);
  const coflow::ClientOptions options{.event_loop = *coflow::CreateEventLoop()};
  const auto handle_request = [](coflow::Request request) {
    struct { uint32_t reply_size, handler_time_us; } parameters;
    std::memcpy(&parameters, request.GetPayload().GetBytes().data(), sizeof parameters);
    if (parameters.handler_time_us > 0) usleep(parameters.handler_time_us);
    request.Reply(std::string(parameters.reply_size, 'r'));
  };
  std::vector<std::unique_ptr<coflow::Client>> clients;
  for (int index = 1; index < argc; ++index) {
    auto client = coflow::Client::Connect(argv[index], options);
    const coflow::ServeOptions serve_options{.allow_all_users = true, .thread_count = 4};
    if (!client || !(*client)->Serve("search", handle_request, serve_options)) return 1;
    clients.push_back(std::move(*client));
  }
  std::puts("registered");
  std::fflush(stdout);
  pause();
}
"""


class SetupError(Exception):
    """The scenario could not be set up, so there is no verdict."""


def wait_until(predicate, timeout, description, interval=0.01):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(interval)


def run_command(command):
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def make_request(reply_size, handler_time=0, request_size=0):
    return struct.pack("<II", reply_size, int(handler_time * 1e6)).ljust(request_size, b".")


def get_outcome(gather):
    """Returns "complete", or the miss reason."""
    update = gather.wait()
    return "complete" if str(update.status) == "complete" else str(update.miss_reason)


def run_gathers(client, shards, request, timeout, rate, duration):
    """Starts `rate` gathers a second for `duration` seconds, and counts their outcomes."""
    outcomes = collections.Counter()
    running = collections.deque()
    start_time = time.monotonic()
    for index in range(int(rate * duration)):
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
        running.append(client.gather(SERVICE, shards, request, timeout=timeout))
        while running and running[0].is_done():
            outcomes[get_outcome(running.popleft())] += 1
    outcomes.update(map(get_outcome, running))
    return outcomes


def read_memory_mib(process, field="RssAnon"):
    with open(f"/proc/{process.pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith(field)) // 1024


class Cluster:
    """`host_count` daemons with default settings on the loopback interface."""

    def __init__(self, build_directory, host_count, has_tmpfs=True):
        self.build_directory = os.path.abspath(build_directory)
        sys.path.insert(0, f"{self.build_directory}/python")
        import coflow

        self.coflow = coflow
        self.host_count = host_count
        self.has_tmpfs = has_tmpfs
        self.directory = tempfile.mkdtemp(prefix="coflow-stress-")
        self.cluster_file = f"{self.directory}/cluster.toml"
        self.data_directory = f"{self.directory}/data"
        self.daemons = {}
        self.processes = []
        self.clients = []

    def __enter__(self):
        try:
            os.mkdir(self.data_directory)
            if self.has_tmpfs:
                run_command(f"mount -t tmpfs -o size=8g none {self.data_directory}")
            self.run_cli("key", "generate", f"{self.directory}/cluster.key")
            with open(self.cluster_file, "w") as cluster_file:
                for host in range(self.host_count):
                    cluster_file.write(
                        f'[[hosts]]\nid = {host}\nname = "host-{host}"\n'
                        f'address = "127.0.0.1:{FIRST_PORT + host}"\n'
                        f'data_directory = "data/{host}"\nsocket_path = "{host}.sock"\n'
                    )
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
        if os.path.ismount(self.data_directory):
            run_command(f"umount --lazy {self.data_directory}")
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_socket_path(self, host):
        return f"{self.directory}/{host}.sock"

    def run_cli(self, *arguments):
        command = [f"{self.build_directory}/bin/coflow", *arguments]
        return subprocess.run(
            command, check=True, capture_output=True, text=True, timeout=60
        ).stdout

    def start_daemons(self, hosts=None):
        hosts = range(self.host_count) if hosts is None else hosts
        for host in hosts:
            command = [f"{self.build_directory}/bin/coflowd", "--cluster", self.cluster_file]
            with open(f"{self.directory}/daemon-{host}.log", "a") as log_file:
                self.daemons[host] = subprocess.Popen(
                    [*command, "--host", str(host)], stdout=log_file, stderr=log_file
                )
            self.processes.append(self.daemons[host])
        for host in hosts:
            wait_until(lambda: self.is_listening(host), 60, f"the daemon of host {host}")

    def stop_daemon(self, host, signal_number=signal.SIGKILL):
        self.daemons[host].send_signal(signal_number)
        return self.daemons[host].wait(60)

    def is_listening(self, host):
        with socket.socket(socket.AF_UNIX) as connection:
            return connection.connect_ex(self.get_socket_path(host)) == 0

    def connect(self, host):
        self.clients.append(self.coflow.Client(self.get_socket_path(host)))
        return self.clients[-1]

    def compile_program(self, name, source):
        path = f"{self.directory}/{name}"
        library_directory = f"{self.build_directory}/lib"
        if not os.path.exists(path):
            command = ["c++", "-std=c++20", "-O1", "-Iinclude", "-x", "c++", "-", "-o", path]
            command += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lcoflow"]
            subprocess.run([*command, "-pthread"], input=source.encode(), check=True)
        return path

    def start_server(self, hosts):
        """Starts one process that serves SERVICE on `hosts`, and returns once it is registered."""
        command = [self.compile_program("server", SERVER_SOURCE), *map(self.get_socket_path, hosts)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.processes.append(process)
        with process.stdout:
            if not process.stdout.readline():
                raise SetupError(f"the server of hosts {list(hosts)} did not start")
        return process

    def get_metrics(self, host):
        output = self.run_cli("metrics", "--socket", self.get_socket_path(host), "--json")
        return json.loads(output)

    def read_daemon_log(self, host):
        with open(f"{self.directory}/daemon-{host}.log") as log_file:
            return log_file.read()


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
            os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv])
        run_command("ip link set lo up")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        is_broken, message = check_promise(arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error}")
        sys.exit(2)
    print(f"{'BROKEN' if is_broken else 'HOLDS'}: {message}")
    sys.exit(int(is_broken))


def limit_egress_rate(host, mbps):
    """Limits the rate at which `host` sends, with a queue of 1,000 full datagrams."""
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 65000")
    run_command(f"tc qdisc add dev lo parent 1:1 tbf rate {mbps}mbit burst 8kb limit 1500kb")
    run_command(
        "tc filter add dev lo parent 1: protocol ip u32 "
        f"match ip sport {FIRST_PORT + host} 0xffff flowid 1:1"
    )


def remove_rate_limit():
    run_command("tc qdisc del dev lo root")
