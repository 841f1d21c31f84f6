"""Runs gathers and stored coflows of C++ jobs with faults, and records what they send and get.

The cluster has listed hosts with rack and zone labels, embedded nodes and joiners. Gathers go by
host, by shard id and through trees, with two versions. Check the record with check_mixed_load.py.
Run it as root from the root of a built checkout: python3 run_mixed_load.py --output-directory DIR
"""

import argparse
import asyncio
import itertools
import json
import math
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

PORT = 7400
FIREWALL_RULES = """
table ip faults {
  set dropped { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  set small_mtu { type ipv4_addr . ipv4_addr; }
  chain input {
    type filter hook input priority 0;
    ip saddr . ip daddr @dropped drop
    ip saddr . ip daddr @lossy numgen random mod 100 < 15 drop
    ip saddr . ip daddr @small_mtu udp length > 1000 drop
  }
}
"""
FAULTS = (
    "kill restart pause isolate one_way loss small_mtu empty_disk old_disk kill_job close_job "
    "pause_job rack_kill rack_disks zone_cut move_shard weights drain idle"
).split()


def format_list(values):
    return " ".join(map(str, [len(values), *values]))


def format_flows(flows):
    return " ".join([str(len(flows))] + [f"{flow[0]} {flow[1]} {flow[2]}" for flow in flows])


class Host:
    """A node and its job. An embedded node runs in the job's process."""

    def __init__(self, cluster, index, is_joiner, is_embedded):
        self.cluster, self.index = cluster, index
        self.is_joiner, self.is_embedded = is_joiner, is_embedded
        self.rack = index % cluster.options.rack_count
        self.zone = f"z{self.rack % 2}"
        self.address = f"127.0.1.{index + 1}"
        self.socket_path = cluster.directory / f"{index}.sock"
        self.data_directory = cluster.directory / f"data{index}"
        self.daemon = self.job = None
        self.is_ready, self.pending_calls, self.shards = asyncio.Event(), {}, {}

    def open_log(self):
        return (self.cluster.output_directory / f"host{self.index}.log").open("a")

    async def start_node(self):
        if self.is_embedded:
            return await self.start_job()
        cluster = self.cluster
        command = [cluster.build_directory / "bin/coflowd", "--socket", self.socket_path]
        if self.is_joiner:
            command += ["--join", cluster.seeds, "--key-file", cluster.directory / "cluster.key"]
            command += ["--bind-address", self.address, "--zone", self.zone]
        else:
            command += ["--cluster", cluster.cluster_file, "--host", str(self.index)]
            command += ["--data-directory", self.data_directory]
        if cluster.options.stamps:
            name = f"host{self.index}_{next(cluster.call_ids)}.stamps"
            command += ["--stamp-log", cluster.output_directory / name]
        with self.open_log() as log:
            self.daemon = await asyncio.create_subprocess_exec(*command, stderr=log)
        self.daemon.is_exit_expected = False
        cluster.start_task(self.monitor_daemon(self.daemon), cluster.monitors)

    async def monitor_daemon(self, process):
        start_time = time.monotonic()
        exit_status = await process.wait()
        if self.is_joiner and exit_status == 1 and time.monotonic() - start_time < 4:
            if not process.is_exit_expected:
                await self.start_node()  # No seed responded.
        elif not process.is_exit_expected or exit_status not in (0, -9, -15):
            self.cluster.record_event("crash", host=self.index, process="daemon", code=exit_status)

    async def start_job(self):
        cluster = self.cluster
        arguments = ["connect", self.socket_path]
        if self.is_embedded and self.is_joiner:
            arguments = ["join", self.socket_path, cluster.seeds, cluster.directory / "cluster.key"]
            arguments += [self.address, self.zone]
        elif self.is_embedded:
            arguments = ["embedded", self.socket_path, cluster.cluster_file, str(self.index)]
            arguments += [self.data_directory]
        with self.open_log() as log:
            self.job = await asyncio.create_subprocess_exec(
                cluster.job_path, *arguments, stdin=-1, stdout=-1, stderr=log, limit=1 << 26
            )
        self.job.is_exit_expected = False
        self.reader_task = cluster.start_task(self.read_events(self.job), cluster.monitors)
        await asyncio.wait_for(self.is_ready.wait(), 90)
        calls = [self.start_call("serve", "host - 100 0")]
        for version, shards in self.shards.items():
            calls.append(self.start_call("serve", self.format_registration(version)))
        partitions = format_list([self.index % 4])
        calls.append(self.start_call("serve", f"aggregate * 100 {partitions}"))
        await asyncio.wait(calls, timeout=40)
        self.set_load(self.cluster.gather_rate)

    def format_registration(self, version):
        weight = self.cluster.weights[version]
        return f"leaf {version} {weight} {format_list(sorted(self.shards[version]))}"

    def set_load(self, rate):
        options = self.cluster.options
        rate *= 4 if self.index in (0, options.host_count - 1) else 0.5
        hosts = format_list(range(options.host_count))
        timeouts = " ".join(map(str, options.gather_timeouts_ms))
        self.start_call("load", f"{rate} {options.large_share} {options.burst} {timeouts} {hosts}")

    async def read_events(self, process):
        while (line := await process.stdout.readline()).endswith(b"\n"):
            self.cluster.history.write(
                f'{{"host":{self.index},' + line[1:].decode(errors="replace")
            )
            if line.startswith(b'{"event":"ready"'):
                self.is_ready.set()
            elif line.startswith(b'{"event":"end"'):
                event = json.loads(line)
                if future := self.pending_calls.pop(event["call"], None):
                    future.set_result(event)
        self.is_ready.clear()
        exit_status = await process.wait()
        if not process.is_exit_expected or exit_status not in (0, -9):
            self.cluster.record_event("crash", host=self.index, process="job", code=exit_status)
        for call_id, future in self.pending_calls.items():
            self.cluster.record_event("end", host=self.index, call=call_id, error="job_exit")
            future.set_result({"error": "job_exit"})
        self.pending_calls = {}

    def start_call(self, operation, arguments, **fields):
        future = asyncio.get_running_loop().create_future()
        if not self.is_ready.is_set():
            future.set_result({"error": "job_exit"})
            return future
        call_id = next(self.cluster.call_ids)
        self.cluster.record_event("call", host=self.index, call=call_id, op=operation, **fields)
        self.pending_calls[call_id] = future
        self.job.stdin.write(f"{call_id} {operation} {arguments}\n".encode())
        return future

    def get_node_process(self):
        return self.job if self.is_embedded else self.daemon

    async def stop_process(self, process, is_clean=False):
        process.is_exit_expected = True
        if process is self.job:
            self.is_ready.clear()
        if is_clean and process is self.job:
            process.stdin.write(b"close\n")
        else:
            send_signal(process, signal.SIGTERM if is_clean else signal.SIGKILL)
        try:
            await asyncio.wait_for(process.wait(), 45)
        except TimeoutError:
            self.cluster.record_event("violation", host=self.index, rule="O11 no exit", detail="")
            self.cluster.dump_stacks(process)
            send_signal(process, signal.SIGKILL)
            await process.wait()
        if process is self.job:
            await self.reader_task

    async def get_metrics(self):
        exit_status, output = await self.run_command("metrics", "--json")
        return json.loads(output) if exit_status == 0 else None

    async def run_command(self, *arguments, timeout=15):
        program = self.cluster.build_directory / "bin/coflow"
        process = await asyncio.create_subprocess_exec(
            "timeout",
            str(timeout),
            program,
            *arguments,
            "--socket",
            self.socket_path,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()


def send_signal(process, signal_number):
    if process.returncode is None:
        try:
            os.kill(process.pid, signal_number)
        except ProcessLookupError:
            pass


class Cluster:
    def __init__(self, options, directory):
        self.options, self.directory = options, directory
        self.output_directory = options.output_directory
        self.build_directory = options.build_directory.resolve()
        self.job_path = options.job_path or directory / "job"
        self.cluster_file = directory / "cluster.toml"
        self.history = (self.output_directory / "history.jsonl").open("w")
        self.call_ids, self.random = itertools.count(1), random.Random(options.seed)
        self.fault_random = random.Random(options.seed)
        self.weights, self.gather_rate = {"v1": 100, "v2": 30}, 0
        self.monitors, self.coflow_tasks, self.link_faults = set(), set(), {}
        self.is_loading, self.is_healed, self.live_bytes = True, asyncio.Event(), 0
        count = options.host_count
        self.listed_hosts = [
            Host(self, index, False, index >= count - options.embedded_count)
            for index in range(count)
        ]
        self.hosts = self.listed_hosts + [
            Host(self, count + index, True, index % 2 == 1) for index in range(options.joiner_count)
        ]
        self.seeds = ",".join(f"{host.address}:{PORT}" for host in self.hosts[:3])
        for shard, (version, offset) in itertools.product(
            range(options.shard_count), [("v1", 0), ("v1", 1), ("v1", 3), ("v2", 2), ("v2", 5)]
        ):
            host = self.hosts[(shard + offset) % len(self.hosts)]
            host.shards.setdefault(version, set()).add(shard)

    def start_task(self, coroutine, tasks):
        task = asyncio.create_task(coroutine)
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        return task

    def record_event(self, event, **fields):
        self.history.write(json.dumps({"event": event, "time": time.monotonic(), **fields}) + "\n")

    def dump_stacks(self, process):
        if shutil.which("gdb"):
            with (self.output_directory / f"stacks{process.pid}.txt").open("w") as output:
                command = ["gdb", "-p", str(process.pid), "-batch", "-ex", "thread apply all bt"]
                subprocess.run(command, stdout=output, stderr=output, timeout=120)

    async def start_cluster(self):
        text = self.options.settings.replace(";", "\n") + "\n"
        for host in self.listed_hosts:
            text += f'[[hosts]]\nid = {host.index}\nname = "host{host.index}"\n'
            text += f'address = "{host.address}:{PORT}"\n'
            text += f'rack = "r{host.rack}"\nzone = "{host.zone}"\n'
        self.cluster_file.write_text(text)
        program = self.build_directory / "bin/coflow"
        subprocess.run([program, "key", "generate", self.directory / "cluster.key"], stdout=-3)
        if not self.options.job_path:
            library_directory = self.build_directory / "lib"
            command = ["c++", "-std=c++20", "-O2", "-Iinclude", "-o", self.job_path]
            command += [Path(__file__).with_name("mixed_load_job.cc"), f"-L{library_directory}"]
            subprocess.run([*command, f"-Wl,-rpath,{library_directory}", "-lcoflow"], check=True)

        async def start_host(host):
            await host.start_node()
            if not host.is_embedded:
                await host.start_job()

        await asyncio.gather(*map(start_host, self.hosts))
        await self.wait_for_repair("start")

    async def wait_for_repair(self, phase, timeout=60):
        names, end_time = (
            "unrepaired_flows",
            "lagging_witnesses",
            "catching_up",
        ), time.monotonic() + timeout
        while True:
            metrics = await asyncio.gather(*(host.get_metrics() for host in self.listed_hosts))
            nonzero = {
                index: values
                and {name: values["node"][name] for name in names if values["node"][name]}
                for index, values in enumerate(metrics)
                if not values or any(values["node"][name] for name in names)
            }
            if not nonzero:
                return True
            if time.monotonic() > end_time:
                detail = f"{phase}: {nonzero}"
                self.record_event("violation", host=-1, rule="S4 no repair in 60 s", detail=detail)
                return False
            await asyncio.sleep(0.5)

    async def record_levels(self, phase):
        for host in self.hosts:
            sizes = {}
            for name, process in ("node", host.get_node_process()), ("job", host.job):
                if process.returncode is None:
                    status = Path(f"/proc/{process.pid}/status").read_text()
                    fields = dict(line.split(":", 1) for line in status.splitlines())
                    sizes[name] = {
                        "anon_mib": int(fields["RssAnon"].split()[0]) >> 10,
                        "threads": int(fields["Threads"]),
                        "descriptors": len(os.listdir(f"/proc/{process.pid}/fd")),
                    }
            files = [path for path in host.data_directory.rglob("*") if path.is_file()]
            try:
                sizes["disk_mib"] = sum(path.stat().st_blocks for path in files) >> 11
            except FileNotFoundError:
                pass
            metrics = await host.get_metrics()
            self.record_event("levels", host=host.index, phase=phase, sizes=sizes, metrics=metrics)

    async def sample_metrics(self, host):
        while True:
            await asyncio.sleep(0.4)
            process_id = host.get_node_process().pid
            if metrics := await host.get_metrics():
                tasks = Path(f"/proc/{process_id}/task")
                thread_count = len(os.listdir(tasks)) if tasks.exists() else 0
                values = metrics["node"] | metrics["link"] | {"threads": thread_count}
                self.record_event("sample", host=host.index, values=values)

    def draw_log_uniform(self, low, high):
        return int(low * (high / low) ** self.random.random())

    def choose_host(self):
        return self.listed_hosts[int(self.random.random() ** 1.6 * len(self.listed_hosts))]

    async def run_coflow(self, coflow_id):
        generator, hosts, options = self.random, self.listed_hosts, self.options
        is_bulk = generator.random() < options.bulk_share
        timeout_ms = self.draw_log_uniform(*((1500, 15000) if is_bulk else (30, 1000)))
        lead = self.choose_host()
        receivers = [lead] if generator.random() < 0.4 else generator.sample(hosts, 3)
        max_size = options.max_flow_bytes if is_bulk and generator.random() < 0.15 else 30000
        flows = [
            [
                flow,
                generator.choice(receivers).index,
                self.choose_host().index,
                self.draw_log_uniform(16, max_size),
            ]
            for flow in range(self.draw_log_uniform(1, options.max_flow_count))
        ]
        finish_late = generator.random() < 0.15
        is_recomputable = generator.random() < 0.05
        created = await lead.start_call(
            "create",
            f"{coflow_id} {timeout_ms} {finish_late:d} {format_flows(flows)} {is_recomputable:d}",
            coflow=coflow_id,
            flows=flows,
            timeout_ms=timeout_ms,
            finish_late=finish_late,
            recomputable=is_recomputable,
        )
        if "error" in created:
            return
        spec, total_size = created["spec"], sum(flow[3] for flow in flows)
        self.live_bytes += total_size

        def start_call(host, operation, arguments="", **fields):
            return host.start_call(operation, f"{spec} {arguments}", coflow=coflow_id, **fields)

        async def repeat_call(host, operation, arguments="", delay=0, **fields):
            """A job that has exited repeats its call, as the guarantees require."""
            await asyncio.sleep(delay)
            for _ in range(45):
                await host.is_ready.wait()
                result = await start_call(host, operation, arguments, **fields)
                if result.get("error") != "job_exit" and host.is_ready.is_set():
                    if not (
                        finish_late
                        and operation in ("send", "open")
                        and result.get("error") == "outcome_unknown"
                    ):
                        break
                    await asyncio.sleep(0.5)
            return result

        def start_send(flow, attempt=0, sender=None, delay=0):
            arguments = f"{flow[0]} {flow[1]} {flow[3]} {attempt}"
            fields = {"flow": flow[0], "receiver": flow[1], "attempt": attempt}
            host = sender or hosts[flow[2]]
            return asyncio.create_task(repeat_call(host, "send", arguments, delay, **fields))

        def draw_delay(probability):
            return generator.random() * timeout_ms / 900 * (generator.random() < probability)

        operation = generator.choice(["open", "open_and_watch", "open_and_watch"])
        opening = asyncio.create_task(repeat_call(lead, operation, format_flows(flows)))
        should_move = is_bulk and generator.random() < 0.15
        calls = [
            start_send(flow, delay=0.3 if should_move and flow[0] == 0 else draw_delay(0.02))
            for flow in flows
        ]
        if generator.random() < 0.15:
            flow, sender = generator.choice(flows), generator.choice([None, self.choose_host()])
            calls.append(start_send(flow, generator.randrange(2), sender, draw_delay(0.3)))
        if generator.random() < 0.4:
            calls.append(asyncio.create_task(repeat_call(self.choose_host(), "watch")))
        if generator.random() < 0.04:
            calls.append(
                asyncio.create_task(
                    repeat_call(self.choose_host(), "cancel", delay=draw_delay(0.5))
                )
            )
        early_reads = {
            receiver: asyncio.create_task(repeat_call(hosts[receiver], "read", "0"))
            for receiver in {flow[1] for flow in flows}
            if generator.random() < 0.6
        }
        all_receivers = {flow[1] for flow in flows}
        if should_move:
            await asyncio.sleep(generator.random() * 0.3)
            source = generator.choice(flows)[1]
            target = generator.choice([host.index for host in hosts if host.index != source])
            for _ in range(5):
                moved = await repeat_call(
                    lead, "move", format_list([source, target]), source=source, target=target
                )
                if moved.get("error") != "unavailable":
                    break
            all_receivers.add(target)
            if moved.get("error") != "conflict":
                calls += [
                    start_send([flow[0], target, *flow[2:]]) for flow in flows if flow[1] == source
                ]
        calls += [opening, *early_reads.values()]
        await asyncio.wait(calls, timeout=timeout_ms / 1000 + 20 if finish_late else None)
        if finish_late and not all(call.done() for call in calls):
            await repeat_call(lead, "cancel", is_cleanup=True)
            await asyncio.wait(calls)

        async def consume_flows(host):
            own_flows = [flow[0] for flow in flows if flow[1] == host.index]
            if generator.random() < 0.3:
                await asyncio.sleep(generator.random() * options.max_hold_time)
            for _ in range(40):
                result = await repeat_call(host, "read", "0")
                if result.get("error") != "unavailable":
                    break
                await asyncio.sleep(2)
            if len(own_flows) > 1 and not should_move and generator.random() < 0.2:
                await repeat_call(host, "release", format_list(own_flows[:1]), ids=own_flows[:1])
                await asyncio.sleep(generator.random() * options.max_hold_time / 2)
                await repeat_call(host, "read", format_list(own_flows[1:]), ids=own_flows[1:])
                await repeat_call(host, "read", format_list(own_flows[:1]), ids=own_flows[:1])
            for _ in range(20):
                if (await repeat_call(host, "release", "0")).get("error") in (None, "not_found"):
                    break
                await asyncio.sleep(2)
            if generator.random() < 0.15:
                await asyncio.sleep(generator.random() * options.max_hold_time)
                await repeat_call(host, "read", "0")
                await repeat_call(self.choose_host(), "get_status")

        await asyncio.gather(*(consume_flows(hosts[receiver]) for receiver in all_receivers))
        self.live_bytes -= total_size

    async def generate_coflows(self):
        next_time = time.monotonic()
        for coflow_id in itertools.count(1):
            if not self.is_loading or not self.options.stored_rate:
                return
            if len(self.coflow_tasks) < 4000 and self.live_bytes < 600 << 20:
                self.start_task(self.run_coflow(coflow_id), self.coflow_tasks)
            next_time += self.random.expovariate(self.options.stored_rate)
            next_time = max(next_time, time.monotonic() - 0.05)
            await asyncio.sleep(next_time - time.monotonic())

    async def apply_link_fault(self, set_name, links, duration):
        def write_set():
            active = {link for faults in self.link_faults[set_name] for link in faults}
            script = f"flush set ip faults {set_name}\n"
            if active:
                elements = ", ".join(f"{a.address} . {b.address}" for a, b in active)
                script += f"add element ip faults {set_name} {{ {elements} }}\n"
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

        self.link_faults.setdefault(set_name, []).append(links)
        write_set()
        await asyncio.sleep(duration)
        self.link_faults[set_name].remove(links)
        write_set()

    async def inject_fault(self, kind, host):
        generator = self.fault_random
        duration = self.options.max_fault_time * math.exp(-generator.random() * 4.5)
        targets = [host]
        if kind.startswith("rack"):
            targets = [peer for peer in self.listed_hosts if peer.rack == host.rack]
        if kind == "zone_cut":
            targets = [peer for peer in self.hosts if peer.zone == host.zone]
        outbound = [(a, b) for a in targets for b in self.hosts if b not in targets]
        inbound = [(b, a) for a, b in outbound]
        snapshot = self.directory / "snapshot"
        if kind == "old_disk":
            pause_start = time.monotonic()
            send_signal(host.get_node_process(), signal.SIGSTOP)
            await asyncio.sleep(0.05)
            await (
                await asyncio.create_subprocess_exec("cp", "-a", host.data_directory, snapshot)
            ).wait()
            send_signal(host.get_node_process(), signal.SIGCONT)
            self.record_event("fault", kind="pause", hosts=[host.index], start=pause_start)
            await asyncio.sleep(generator.uniform(0.2, 4))
        start_time = time.monotonic()
        if kind in ("kill", "restart", "empty_disk", "old_disk", "rack_kill", "rack_disks"):
            await asyncio.gather(
                *(peer.stop_process(peer.get_node_process(), kind == "restart") for peer in targets)
            )
            if "disk" in kind:
                for peer in targets:
                    shutil.rmtree(peer.data_directory)
                if kind == "old_disk":
                    snapshot.rename(host.data_directory)
            await asyncio.sleep(0 if kind == "restart" else duration)
            await asyncio.gather(*(peer.start_node() for peer in targets))
        elif kind in ("kill_job", "close_job"):
            await host.stop_process(host.job, kind == "close_job")
            await asyncio.sleep(duration / 4)
            await host.start_job()
        elif kind in ("pause", "pause_job"):
            process = host.job if kind == "pause_job" else host.get_node_process()
            send_signal(process, signal.SIGSTOP)
            await asyncio.sleep(duration)
            send_signal(process, signal.SIGCONT)
        elif kind in ("isolate", "zone_cut"):
            await self.apply_link_fault("dropped", inbound + outbound, duration)
        elif kind == "one_way":
            links = generator.choice([inbound, outbound])
            await self.apply_link_fault(
                "dropped", generator.sample(links, generator.randint(1, len(links))), duration
            )
        elif kind in ("loss", "small_mtu"):
            await self.apply_link_fault(
                "lossy" if kind == "loss" else kind, inbound + outbound, duration
            )
        elif kind == "move_shard":
            version = generator.choice(sorted(host.shards))
            shard = generator.choice(sorted(host.shards[version]))
            peers = [peer for peer in self.hosts if shard not in peer.shards.get(version, [shard])]
            if len(host.shards[version]) > 1 and peers:
                peer = generator.choice(peers)
                peer.shards[version].add(shard)
                await peer.start_call("update", peer.format_registration(version))
                host.shards[version].discard(shard)
                await host.start_call("update", host.format_registration(version))
        elif kind == "weights":
            version = generator.choice(["v1", "v2"])
            self.weights[version] = generator.choice([0, 5, 100, 300])
            await asyncio.gather(
                *(
                    peer.start_call("update", peer.format_registration(version))
                    for peer in self.hosts
                    if version in peer.shards
                )
            )
        elif kind == "idle":
            for peer in self.hosts:
                peer.set_load(0)
            await asyncio.sleep(duration)
            for peer in self.hosts:
                peer.set_load(self.gather_rate)
        elif kind == "drain":
            await host.run_command("drain", timeout=duration + 0.2)
            await host.run_command("undrain")
        self.record_event(
            "fault", kind=kind, hosts=[peer.index for peer in targets], start=start_time
        )

    async def generate_faults(self, end_time):
        generator = self.fault_random
        while time.monotonic() < end_time:
            await asyncio.sleep(generator.uniform(0.5, 1.5) * self.options.fault_gap)
            if not self.options.faults:
                continue
            kinds = [generator.choice(self.options.faults)]
            hosts = self.listed_hosts if "disk" in kinds[0] or "rack" in kinds[0] else self.hosts
            hosts = [generator.choice(hosts)]
            for _ in range(generator.randrange(self.options.max_concurrent_faults)):
                other_kinds = [
                    kind
                    for kind in self.options.faults
                    if "disk" not in kind and "rack" not in kind
                ]
                other_hosts = [
                    host for host in self.hosts if all(host.rack != peer.rack for peer in hosts)
                ]
                kinds.append(generator.choice(other_kinds))
                hosts.append(generator.choice(other_hosts))
            await asyncio.gather(*map(self.inject_fault, kinds, hosts))
            if "disk" in kinds[0] and not await self.wait_for_repair(kinds[0]):
                return

    async def run_load(self):
        options = self.options
        self.record_event(
            "options", options={key: str(value) for key, value in vars(options).items()}
        )
        await self.start_cluster()
        await asyncio.sleep(2)
        await self.record_levels("start")
        self.gather_rate = options.gather_rate
        for host in self.hosts:
            host.set_load(self.gather_rate)
        self.record_event("load_start")
        for index in options.sampled_hosts:
            self.start_task(self.sample_metrics(self.hosts[index]), self.monitors)
        generator_task = asyncio.create_task(self.generate_coflows())
        await self.generate_faults(time.monotonic() + options.duration)
        await asyncio.sleep(3)
        await self.record_levels("loaded")
        self.is_loading = False
        await generator_task
        for host in self.hosts:
            host.set_load(20)
        self.record_event("load_end")
        if self.coflow_tasks:
            await asyncio.wait(self.coflow_tasks, timeout=60)
        await asyncio.sleep(3)
        for host in self.hosts:
            host.set_load(0)
        await self.wait_for_repair("end")
        await asyncio.sleep(options.settle_time)
        await self.record_levels("end")
        self.record_event("run_end")
        expected = sorted(
            [version, shard, sum(shard in host.shards.get(version, ()) for host in self.hosts)]
            for version, shard in itertools.product(self.weights, range(options.shard_count))
        )
        for host in self.hosts:
            output = (await host.run_command("shards", "leaf", "--json"))[1]
            self.record_event("directory", host=host.index, expected=expected, text=output)
        for host in self.listed_hosts:
            self.record_event(
                "listing", host=host.index, text=(await host.run_command("list"))[1][-3000:]
            )
        self.history.flush()
        if options.end_command:
            await (
                await asyncio.create_subprocess_shell(options.end_command, cwd=self.directory)
            ).wait()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--job-path", type=Path, help="a compiled mixed_load_job.cc")
    parser.add_argument("--faults", nargs="*", default=FAULTS, choices=FAULTS)
    parser.add_argument("--gather-timeouts-ms", nargs=2, type=int, default=[50, 2000])
    parser.add_argument("--sampled-hosts", nargs="*", type=int, default=[], help="record metrics")
    parser.add_argument("--stamps", action="store_true", help="write the daemons' stamp logs")
    parser.add_argument("--end-command", help="a shell command that inspects the running cluster")
    defaults = {
        "seed": 1,
        "shard_count": 24,
        "duration": 60.0,
        "host_count": 8,
        "rack_count": 4,
        "embedded_count": 2,
        "joiner_count": 2,
        "gather_rate": 100.0,
        "burst": 1,
        "large_share": 0.005,
        "stored_rate": 60.0,
        "bulk_share": 0.3,
        "max_flow_count": 12,
        "max_flow_bytes": 6000000,
        "max_hold_time": 12.0,
        "fault_gap": 1.5,
        "max_fault_time": 12.0,
        "max_concurrent_faults": 2,
        "settle_time": 15.0,
        "settings": "",
    }
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    return parser.parse_args()


async def run_cluster(options, directory):
    cluster = Cluster(options, directory)
    try:
        await cluster.run_load()
    finally:
        cluster.history.flush()
        sys.stdout.flush()
        if sys.exception():
            sys.excepthook(*sys.exc_info())
        os._exit(2 if sys.exception() else 0)  # The end of the PID namespace ends all processes.


def main():
    options = parse_options()
    if os.getpid() != 1:
        flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["nft", "-f", "-"], input=FIREWALL_RULES, text=True, check=True)
    directory = options.output_directory.resolve() / "cluster"
    directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory], check=True)
    os.environ["MIXED_LOAD_SHARD_COUNT"] = str(options.shard_count)
    asyncio.run(run_cluster(options, directory))


if __name__ == "__main__":
    main()
