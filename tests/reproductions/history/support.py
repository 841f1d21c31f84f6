"""A cluster of unchanged daemons and jobs in private namespaces, with faults and a history."""

import argparse
import asyncio
import fcntl
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from recovery_ids import RecoveryIds  # noqa: E402

BASE_PORT = 20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
NAMESPACE_VARIABLE = "COFLOW_HISTORY_NAMESPACE"
REPAIR_GAUGES = ("unrepaired_flows", "lagging_witnesses", "catching_up")
FIREWALL_RULES = """
table inet faults {
  set dropped { type inet_service . inet_service; }
  set rejected { type inet_service . inet_service; }
  set lossy { type inet_service . inet_service; }
  set small_mtu { type inet_service . inet_service; }
  chain input {
    type filter hook input priority 0;
    # The sets name a sender by its own port, so its ephemeral ones must not evade a fault.
    udp sport >= 32768 drop
    udp sport . udp dport @dropped drop
    udp sport . udp dport @lossy numgen random mod 100 < 25 drop
    udp sport . udp dport @small_mtu udp length > 1000 drop
  }
  chain output {
    type filter hook output priority 0;
    udp sport . udp dport @rejected drop
  }
}
"""


class SetupError(Exception):
    """A precondition of the scenario did not hold, so it has no verdict."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def create_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--output-directory", type=Path, help="keep the history and logs here")
    parser.add_argument(
        "--use-disk",
        action="store_true",
        help="put the data directories in TMPDIR instead of a tmpfs",
    )
    return parser


def enter_namespaces():
    """Executes the script again in new network, mount and PID namespaces."""
    if os.environ.get(NAMESPACE_VARIABLE) is None:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["nft", "-f", "-"], input=FIREWALL_RULES, text=True, check=True)


def run_scenario(scenario, parser):
    """Runs `scenario(cluster, options)`, which returns a list of violations, and exits."""
    options = parser.parse_args()

    async def run_with_cluster(directory):
        cluster = Cluster(options, directory)
        try:
            return await scenario(cluster, options)
        finally:
            await cluster.stop_processes()

    try:
        enter_namespaces()
        with tempfile.TemporaryDirectory(prefix="history-") as directory:
            if not options.use_disk:
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=5g", "tmpfs", directory], check=True
                )
            os.chmod(directory, 0o755)
            try:
                violations = asyncio.run(run_with_cluster(Path(directory)))
            finally:
                if not options.use_disk:
                    subprocess.run(["umount", "--lazy", directory], check=True)
    except Exception as error:
        traceback.print_exc()
        print(f"VERDICT: could not run: {error!r}")
        sys.exit(2)
    for violation in violations:
        print(f"violation: {violation}")
    print("VERDICT: promise broken" if violations else "VERDICT: promise holds")
    sys.exit(1 if violations else 0)


class Job:
    """The proxy of one job process. A call that the process does not survive ends with JobKilled."""

    def __init__(self, cluster, host, uid):
        self.cluster, self.host, self.uid = cluster, host, uid
        self.is_embedded = uid == 0 and host in cluster.embedded_hosts
        self.process = None
        self.pending_calls = {}
        self.ready = asyncio.Event()
        self.is_exit_expected = False

    async def start_process(self):
        cluster = self.cluster
        configuration = {
            "uid": self.uid,
            "socket_path": str(cluster.get_socket_path(self.host)),
            "source_directory": str(cluster.source_directory),
        }
        if self.is_embedded:
            configuration["embedded"] = {
                "cluster_file": str(cluster.cluster_file),
                "host": self.host,
                "data_directory": None
                if self.host in cluster.storeless_hosts
                else str(cluster.get_data_directory(self.host)),
            }
        self.is_exit_expected = False
        with cluster.open_log(self.host) as log:
            self.process = await asyncio.create_subprocess_exec(
                sys.executable,
                "-B",
                Path(__file__).with_name("job_process.py"),
                json.dumps(configuration),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                limit=1 << 28,
                env={**os.environ, "PYTHONPATH": str(cluster.build_directory / "python")},
            )
        self.reader_task = asyncio.create_task(self.read_events())

    async def read_events(self):
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            event = json.loads(line)
            self.cluster.record_event(host=self.host, uid=self.uid, **event)
            if event["event"] == "ready":
                self.ready.set()
            elif event["call"] in self.pending_calls:
                future, details = self.pending_calls[event["call"]]
                if event["event"] == "update":
                    details["updates"].append(event)
                elif event["event"] == "start":
                    details.update(start_time=event["time"], digest=event.get("digest"))
                else:
                    del self.pending_calls[event["call"]]
                    if not future.done():
                        future.set_result({**details, **event})
        self.ready.clear()
        exit_status = await self.process.wait()
        self.cluster.record_event(
            "job_exit" if self.is_exit_expected else "crash",
            process="job",
            host=self.host,
            uid=self.uid,
            exit_status=exit_status,
        )
        for call_id, (future, details) in self.pending_calls.items():
            self.cluster.record_event("end", call=call_id, error="JobKilled", message="")
            if not future.done():
                future.set_result({**details, "error": "JobKilled", "message": ""})
        self.pending_calls = {}

    async def kill_process(self):
        self.is_exit_expected = True
        self.ready.clear()
        if self.process is not None:
            if self.process.returncode is None:
                os.kill(self.process.pid, signal.SIGKILL)
            await self.reader_task

    def start_call(self, operation, **arguments):
        """Returns a future of the call's last event. Its attribute `updates` grows meanwhile."""
        future = CallFuture()
        if not self.ready.is_set():
            future.set_result({"error": "JobKilled", "message": "", "updates": []})
            return future
        call = {"call": next(self.cluster.call_ids), "operation": operation, **arguments}
        self.cluster.record_event(
            "call",
            host=self.host,
            uid=self.uid,
            **{key: call[key] for key in call if key != "spec"},
        )
        self.pending_calls[call["call"]] = future, {"updates": future.updates}
        self.process.stdin.write(json.dumps(call).encode() + b"\n")
        return future


class CallFuture(asyncio.Future):
    def __init__(self):
        super().__init__()
        self.updates = []


class Cluster:
    def __init__(self, options, directory):
        self.build_directory = options.build_directory.resolve()
        self.daemon_path = self.build_directory / "bin/coflowd"
        self.directory = directory
        self.output_directory = options.output_directory or directory / "output"
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.source_directory = directory / "sources"
        self.source_directory.mkdir()
        self.source_directory.chmod(0o1777)
        self.cluster_file, self.key_file = directory / "cluster.toml", directory / "cluster.key"
        self.history = (self.output_directory / "history.jsonl").open("w")
        self.call_ids = itertools.count(1)
        self.hosts, self.embedded_hosts, self.uids, self.settings = [], set(), [0], {}
        self.daemons, self.jobs, self.expected_exits, self.monitors = {}, {}, set(), []
        self.clock_offsets, self.storeless_hosts = {}, set()
        self.clock_random = None  # If set, each new host and each power loss gets a new clock.
        self.writes_stamps = self.uses_loop_devices = False
        self.has_separate_disks = False  # If set, each host has a tmpfs of its own.
        self.daemon_paths, self.cluster_files = {}, {}  # By host, where they differ.
        self.recovery_ids = RecoveryIds()
        self.trial_daemons = set()  # Their starter judges their exit.
        self.crashes, self.has_lost_disk = [], False

    def record_event(self, event, **fields):
        if event == "crash":
            self.crashes.append(fields)
        self.has_lost_disk |= event == "disk_loss"
        self.history.write(json.dumps({"event": event, "time": time.monotonic(), **fields}) + "\n")

    def get_socket_path(self, host):
        return self.directory / f"host{host}.sock"

    def get_data_directory(self, host):
        return self.directory / f"host{host}" / "data"

    async def mount_disk(self, host):
        """Creates the parent of the data directory, as an ext4 file system if uses_loop_devices."""
        mount_point = self.get_data_directory(host).parent
        mount_point.mkdir(exist_ok=True)
        if self.has_separate_disks:
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=5g", "tmpfs", mount_point], check=True
            )
        if self.uses_loop_devices:
            script = (
                '[ -e "$0" ] || { truncate -s 3G "$0" && mkfs.ext4 -q -J size=16 "$0"; }; '
                '! mountpoint -q "$1" || umount "$1"; mount -o loop,discard,noinit_itable "$0" "$1"'
            )
            process = await asyncio.create_subprocess_exec(
                "sh", "-ec", script, mount_point.with_suffix(".image"), mount_point
            )
            require(await process.wait() == 0, f"cannot mount the disk of host {host}")

    async def cut_power(self, host):
        """Kills the node, and discards what its file system has not synced."""
        self.signal_node(host, signal.SIGSTOP)
        descriptor = os.open(self.get_data_directory(host).parent, os.O_RDONLY)
        require(
            self.uses_loop_devices and os.fstat(descriptor).st_dev != self.directory.stat().st_dev,
            f"host {host} has no file system of its own",
        )
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        await self.stop_node(host)
        await self.mount_disk(host)
        if self.clock_random:
            self.reset_clock(host, self.clock_random.randrange(5, 200))

    def open_log(self, host):
        return (self.output_directory / f"host{host}.log").open("a")

    def write_cluster_file(self, path=None, omitted_hosts=(), **settings):
        lines, settings = [], self.settings | settings
        for key, value in sorted(settings.items(), key=lambda item: isinstance(item[1], dict)):
            lines += [f"[{key}]"] if isinstance(value, dict) else []
            table = value if isinstance(value, dict) else {key: value}
            lines += [f"{name} = {json.dumps(table[name])}" for name in table]
        for host in [host for host in self.hosts if host not in omitted_hosts]:
            lines += [
                "[[hosts]]",
                f"id = {host}",
                f'name = "host{host}"',
                f'address = "127.0.0.1:{BASE_PORT + host}"',
                self.recovery_ids.format_key(host),
            ]
        temporary_file = self.cluster_file.with_suffix(".new")
        temporary_file.write_text("\n".join(lines) + "\n")
        temporary_file.rename(path or self.cluster_file)

    async def run_command(self, *arguments, host=None, timeout=30):
        """Runs the `coflow` program, and returns its exit status and output."""
        socket_arguments = [] if host is None else ["--socket", self.get_socket_path(host)]
        process = await asyncio.create_subprocess_exec(
            "timeout",
            str(timeout),
            self.build_directory / "bin/coflow",
            *arguments,
            *socket_arguments,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    async def start_cluster(self, host_count, waits_for_repair=True, **settings):
        self.hosts, self.settings = list(range(host_count)), settings
        self.write_cluster_file()
        self.record_event("settings", settings=settings, host_count=host_count)
        exit_status, output = await self.run_command("key", "generate", self.key_file)
        require(exit_status == 0, f"key generate failed: {output}")
        await asyncio.gather(*map(self.start_host, self.hosts))
        if waits_for_repair:
            require(await self.wait_for_repair(60) == {}, "the cluster is not healthy after 60 s")

    async def allow_single_copy(self, host):
        self.settings["allow_single_copy"] = True
        self.write_cluster_file()
        await self.restart_node(host, signal.SIGTERM)

    async def start_host(self, host):
        if self.clock_random:
            self.reset_clock(host, self.clock_random.randrange(100, 10**6))
        for uid in self.uids:
            self.jobs[host, uid] = Job(self, host, uid)
        await self.mount_disk(host)
        await self.start_node(host)
        for uid in self.uids:
            if not self.jobs[host, uid].is_embedded:
                await self.jobs[host, uid].start_process()
            await asyncio.wait_for(self.jobs[host, uid].ready.wait(), 60)

    async def start_node(self, host):
        self.record_event("node_start", host=host)
        if host in self.embedded_hosts:
            return await self.jobs[host, 0].start_process()
        command = [
            self.daemon_paths.get(host, self.daemon_path),
            "--cluster",
            self.cluster_files.get(host, self.cluster_file),
            "--host",
            f"host{host}",
            "--socket",
            self.get_socket_path(host),
            "--data-directory",
            self.get_data_directory(host),
        ]
        clock_offset = self.clock_offsets.get(host, 0)
        if self.writes_stamps:
            stamp_name = f"host{host}_{len(self.monitors)}_{clock_offset}.stamps"
            command += ["--stamp-log", self.output_directory / stamp_name]
        if clock_offset:
            command = ["unshare", "--time", f"--monotonic={clock_offset}", *command]
        with self.open_log(host) as log:
            self.daemons[host] = await asyncio.create_subprocess_exec(*command, stderr=log)
        self.monitors.append(asyncio.create_task(self.monitor_daemon(host, self.daemons[host])))

    async def monitor_daemon(self, host, process):
        exit_status = await process.wait()
        if process in self.trial_daemons:
            return
        if process not in self.expected_exits or exit_status not in (0, -9, -15):
            self.record_event("crash", process="daemon", host=host, exit_status=exit_status)

    def reset_clock(self, host, uptime):
        """Gives the daemon's later incarnations a new monotonic clock, as after a reboot."""
        self.clock_offsets[host] = uptime - int(time.monotonic())

    def signal_node(self, host, signal_number):
        process = self.jobs[host, 0].process if host in self.embedded_hosts else self.daemons[host]
        if process.returncode is None:
            os.kill(process.pid, signal_number)

    async def stop_node(self, host, signal_number=signal.SIGKILL):
        if host in self.embedded_hosts:
            if signal_number == signal.SIGTERM:
                await asyncio.wait([self.start_call(host, "close")], timeout=60)
            return await self.jobs[host, 0].kill_process()
        self.expected_exits.add(self.daemons[host])
        self.signal_node(host, signal_number)
        await asyncio.wait_for(self.daemons[host].wait(), 60)

    async def restart_node(self, host, signal_number=signal.SIGKILL):
        await self.stop_node(host, signal_number)
        await self.start_node(host)

    async def stop_processes(self):
        for job in self.jobs.values():
            await job.kill_process()
        for host in self.daemons:
            await self.stop_node(host)
        await asyncio.gather(*self.monitors)
        self.history.flush()

    async def save_snapshot(self, host):
        snapshot = self.get_data_directory(host).with_name("snapshot")
        shutil.rmtree(snapshot, ignore_errors=True)
        self.signal_node(host, signal.SIGSTOP)
        await asyncio.sleep(0.2)  # System calls that are in progress return meanwhile.
        process = await asyncio.create_subprocess_exec(
            "cp", "-a", "--sparse=always", self.get_data_directory(host), snapshot
        )
        await process.wait()
        if self.uses_loop_devices:  # A later power loss must not damage the snapshot.
            subprocess.run(["sync", "--file-system", snapshot], check=True)
        self.signal_node(host, signal.SIGCONT)
        return snapshot

    def replace_disk(self, host, snapshot=None):
        """Replaces the data directory of a stopped node with `snapshot`, or with nothing."""
        self.record_event("disk_loss", host=host, is_empty=snapshot is None)
        shutil.rmtree(self.get_data_directory(host))
        if snapshot:
            snapshot.rename(self.get_data_directory(host))
        if self.uses_loop_devices:
            subprocess.run(
                ["sync", "--file-system", self.get_data_directory(host).parent], check=True
            )

    def set_link_faults(self, set_name, links):
        """Applies the fault `set_name` of FIREWALL_RULES to exactly the (source, destination) links."""
        script = f"flush set inet faults {set_name}\n"
        if links:
            elements = ", ".join(f"{BASE_PORT + a} . {BASE_PORT + b}" for a, b in set(links))
            script += f"add element inet faults {set_name} {{ {elements} }}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def list_links(self, host):
        peers = [peer for peer in self.hosts if peer != host]
        return [(host, peer) for peer in peers] + [(peer, host) for peer in peers]

    async def get_metrics(self, host):
        exit_status, output = await self.run_command("metrics", "--json", host=host, timeout=10)
        return json.loads(output)["node"] if exit_status == 0 else None

    async def wait_for_zero_gauges(self, names, timeout):
        """Returns {} once the gauges `names` are 0 on every host, or else the nonzero ones."""
        end_time = time.monotonic() + timeout
        while True:
            hosts, nonzero = list(self.hosts), {}
            for host, metrics in zip(hosts, await asyncio.gather(*map(self.get_metrics, hosts))):
                values = (
                    {name: metrics[name] for name in names if metrics[name]} if metrics else "down"
                )
                if values:
                    nonzero[host] = values
            if not nonzero or time.monotonic() > end_time:
                return nonzero
            await asyncio.sleep(0.3)

    async def wait_for_repair(self, timeout):
        return await self.wait_for_zero_gauges(REPAIR_GAUGES, timeout)

    async def get_history_state(self, host):
        exit_status, output = await self.run_command("metrics", "--json", host=host, timeout=10)
        if exit_status != 0:
            return "down"
        return json.loads(output).get("history", {"state": "ready"})["state"]  # 0.6.0 has none.

    async def get_voters(self, host: int) -> list[int]:
        """Returns the witnesses, and then the spares; none if the host is down or of 0.6.0."""
        exit_status, output = await self.run_command("metrics", "--json", host=host, timeout=10)
        history = json.loads(output).get("history", {}) if exit_status == 0 else {}
        return history.get("witnesses", []) + history.get("spares", [])

    async def apply_recovery_id(self, host: int, output: str) -> bool:
        """Sets the recovery_id that `output` of `coflow recover` requests, and returns whether."""
        if not self.recovery_ids.apply_request(host, output, self.cluster_file):
            return False
        if host in self.cluster_files:
            self.recovery_ids.apply_request(host, output, self.cluster_files[host])
        await self.run_command("reload", host=host)
        return True

    async def run_recover(self, host: int, *flags: str) -> tuple[int, str]:
        """Runs `coflow recover`, and repeats it with the recovery_id that its error requests."""
        result = await self.run_command("recover", *flags, host=host)
        if await self.apply_recovery_id(host, result[1]):
            result = await self.run_command("recover", *flags, host=host)
        return result

    async def recover_hosts(self, *flags, hosts=None):
        """Runs `coflow recover` on each host that asks for it, until all are ready."""
        end_time, outputs = time.monotonic() + 60, {}
        while True:
            states = {host: await self.get_history_state(host) for host in hosts or self.hosts}
            if set(states.values()) == {"ready"}:
                return print("recovered hosts:", list(outputs))
            require(time.monotonic() < end_time, f"the hosts are {states} after recover: {outputs}")
            for host in [host for host, state in states.items() if state == "needs_recovery"]:
                outputs[host] = await self.run_recover(host, *flags)
                if "restart it" in outputs[host][1]:
                    await self.restart_node(host)
            await asyncio.sleep(0.3)

    async def check_new_coflow(self, coflow_id, sender, receiver):
        """Returns the violations, unless a coflow that `receiver` leads delivers its bytes."""
        coflow = await self.create_coflow(receiver, coflow_id, [[0, receiver, sender]], timeout=15)
        require(coflow, f"create_spec failed on host {receiver}")
        coflow.start_call(receiver, "open")
        send = await wait_for_call(coflow.start_send(sender, 0, receiver), 30)
        if "error" in send:
            return [f"Send of a new coflow: {describe_result(send)}"]
        read = await wait_for_call(coflow.start_call(receiver, "read"), 30)
        if "error" in read or read["result"]["flows"] != [[0, send["digest"]]]:
            return [f"Read of a new coflow: {describe_result(read)}"]
        return []

    def start_call(self, host, operation, uid=0, **arguments):
        return self.jobs[host, uid].start_call(operation, **arguments)

    async def create_coflow(self, lead, coflow_id, flows, uid=0, **options):
        """Returns a StoredCoflow, or None if `create_spec` fails. A flow is [id, receiver, sender]."""
        end = await self.start_call(
            lead, "create_spec", uid, coflow=coflow_id, flows=flows, options=options
        )
        return (
            None
            if "error" in end
            else StoredCoflow(self, lead, coflow_id, flows, uid, end["result"])
        )


class StoredCoflow:
    def __init__(self, cluster, lead, coflow_id, flows, uid, created):
        self.cluster, self.lead, self.id, self.flows, self.uid = (
            cluster,
            lead,
            coflow_id,
            flows,
            uid,
        )
        self.spec, self.is_shed = created["spec"], created["is_shed"]

    def start_call(self, host, operation, uid=None, **arguments):
        if operation.startswith("open"):
            arguments.setdefault("flows", self.flows)
        return self.cluster.start_call(
            host,
            operation,
            self.uid if uid is None else uid,
            coflow=self.id,
            spec=self.spec,
            **arguments,
        )

    def start_send(self, sender, flow_id, receiver, size=1000, seed="a"):
        return self.start_call(
            sender,
            "send",
            flow=flow_id,
            receiver=receiver,
            size=size,
            seed=f"{self.id}/{flow_id}/{seed}",
        )


async def wait_for_call(future, timeout):
    """Returns the call's last event, or one with the error StillRunning after `timeout` seconds."""
    await asyncio.wait([future], timeout=timeout)
    if future.done():
        return future.result()
    return {
        "error": "StillRunning",
        "message": f"no result after {timeout} s",
        "updates": future.updates,
    }


def describe_result(end):
    return (
        f"{end['error']}: {end['message']}" if "error" in end else f"success {end['result'] or ''}"
    )
