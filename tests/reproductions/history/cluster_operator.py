"""The operator of run_load.py: the procedures of docs/operations.md, and mistakes in them."""

import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
import zlib
from pathlib import Path
from typing import Any

import support

# These stay within the fault model, and need no remedy.
PROCEDURES = ["move-directory", "full-disk", "upgrade", "wrong-file", "wrong-init", "unmount"]
# These may need `coflow recover`, or run it without a need.
DISASTERS = ["many-disks", "cluster-restore", "early-recover"]
REMEDIES = {
    "needs_init": "init",
    "needs_recovery": "recover",
    "conflicting": "recover",
    "fenced": "restart",
}
REMEDY_DELAY_SECONDS = 10
RESTORE_SCRIPTS = {
    "rename": 'rm -r "$1"; mv "$0" "$1"',
    "cp": 'find "$1" -mindepth 1 -delete; cp -a "$0/." "$1"',
    "tar": 'find "$1" -mindepth 1 -delete; tar -C "$0" -c . | tar -C "$1" -x',
    "rsync": 'rsync -a --checksum --delete "$0/" "$1"',
}


async def run_shell(script: str, *arguments: Path) -> int:
    process = await asyncio.create_subprocess_exec(
        "sh", "-ec", script, *arguments, stderr=subprocess.DEVNULL
    )
    return await process.wait()


class Operator:
    def __init__(self, load: Any) -> None:
        self.load, self.cluster = load, load.cluster
        self.backup_times: dict[int, float] = {}
        self.backup_kinds: dict[int, str] = {}

    async def run_remedy(self, host: int, name: str, *flags: str, state: str = "") -> int:
        """`state` is the history state that has asked for the remedy, if any has."""
        start_time = time.monotonic()
        if name == "restart":
            with self.load.record_fault("terminate", host):
                await self.cluster.restart_node(host, signal.SIGTERM)
            exit_status, output = 0, ""
        else:
            exit_status, output = await self.cluster.run_command(
                name, *flags, host=host, timeout=100
            )
        fields = {"name": name, "flags": flags, "state": state, "start_time": start_time}
        self.cluster.record_event(
            "remedy", host=host, exit_status=exit_status, output=output, **fields
        )
        if state and "restart it" in output:
            await self.run_remedy(host, "restart", state=state)
        if state and await self.cluster.apply_recovery_id(host, output):
            return await self.run_remedy(host, name, *flags, state=state)
        return exit_status

    async def repair_cluster(self, timeout: float) -> dict[int, Any]:
        """Runs each remedy that a host of the healed cluster keeps naming, until all are repaired.

        Returns the gauges and states of the hosts that are not repaired after `timeout` seconds.
        """
        start_time, request_times, stalled_hosts = time.monotonic(), {}, set()
        end_time = start_time + timeout
        while True:
            nonzero = await self.cluster.wait_for_repair(1)
            hosts = list(self.cluster.hosts)
            states = await asyncio.gather(*map(self.cluster.get_history_state, hosts))
            remedies = []
            for host, state in zip(hosts, states):
                if state not in REMEDIES:
                    request_times.pop(host, None)
                    continue
                nonzero.setdefault(host, state)
                stalled_hosts.add(host)
                request_time = request_times.setdefault(host, time.monotonic())
                if time.monotonic() > request_time + REMEDY_DELAY_SECONDS:
                    remedies.append(self.run_remedy(host, REMEDIES[state], state=state))
                    del request_times[host]
            await asyncio.gather(*remedies)
            if not nonzero or time.monotonic() > end_time:
                return nonzero
            await asyncio.sleep(1)
            if remedies:
                end_time += REMEDY_DELAY_SECONDS / 2
                for host in stalled_hosts:
                    self.cluster.record_event(
                        "fault", kind="missing-quorum", host=host, start_time=start_time
                    )

    async def save_backup(self, host: int, kind: str) -> Path:
        """Copies the data directory of a node that is "running", "paused" or "stopped"."""
        cluster = self.cluster
        self.backup_times[host], self.backup_kinds[host] = time.monotonic(), kind
        if kind == "paused":
            with self.load.record_fault("pause", host):
                return await cluster.save_snapshot(host)
        directory = cluster.get_data_directory(host)
        backup = directory.with_name("snapshot")
        shutil.rmtree(backup, ignore_errors=True)
        with self.load.record_fault("backup", host):
            if kind == "stopped":
                await cluster.stop_node(host, signal.SIGTERM)
            # The copy of a running node fails for each file that the node has erased meanwhile.
            await run_shell('cp -a "$0" "$1" || true; sync --file-system "$1"', directory, backup)
            if kind == "stopped":
                await cluster.start_node(host)
                await cluster.wait_for_zero_gauges([], 20)
        return backup

    async def restore_backup(self, rng: random.Random, host: int) -> None:
        backup, method = self.load.snapshots.pop(host), rng.choice(list(RESTORE_SCRIPTS))
        self.cluster.record_event(
            "disk_loss", host=host, method=method, backup_time=self.backup_times[host]
        )
        script = RESTORE_SCRIPTS[method] + '; sync --file-system "$1"'
        exit_status = await run_shell(script, backup, self.cluster.get_data_directory(host))
        support.require(exit_status == 0, f"the restore of host {host} by {method} has failed")
        if self.backup_kinds[host] == "running" and host not in self.cluster.embedded_hosts:
            await self.discard_refused_backup(host)

    async def discard_refused_backup(self, host: int) -> None:
        """The backup of a running node can lack a log segment. The error then names this remedy."""
        cluster = self.cluster
        await cluster.start_node(host)
        daemon = cluster.daemons[host]
        cluster.trial_daemons.add(daemon)
        while daemon.returncode is None:
            if await cluster.get_metrics(host):
                return await cluster.stop_node(host)
        last_line = (cluster.output_directory / f"host{host}.log").read_text().splitlines()[-1]
        if daemon.returncode == 1 and "move the data directory aside" in last_line:
            return cluster.replace_disk(host)
        cluster.record_event("crash", process="daemon", host=host, exit_status=daemon.returncode)

    async def list_copies(self, host: int) -> list[int] | None:
        """Returns the ids of the coflows of which `host` holds copies, or None if it does not say."""
        exit_status, output = await self.cluster.run_command(
            "top", "--all", "--json", host=host, timeout=2
        )
        if exit_status != 0:
            return None
        return [int(c["id"]) for c in json.loads(output)["coflows"] if c["outbound_flow_count"]]

    async def replace_disks(self, rng: random.Random, hosts: list[int], backups: list[int]) -> None:
        """Restores the directories of `backups`, and empties those of the other `hosts`."""
        cluster, start_time = self.cluster, time.monotonic()
        copies = await asyncio.gather(*map(self.list_copies, hosts))
        with contextlib.ExitStack() as stack:
            for host in hosts:
                stack.enter_context(self.load.record_fault("many-disks", host))
            await asyncio.gather(*map(cluster.stop_node, hosts))
            for host in hosts:
                if host in backups:
                    await self.restore_backup(rng, host)
                else:
                    cluster.replace_disk(host)
            for host in rng.sample(hosts, len(hosts)):
                await asyncio.sleep(rng.choice([0, 0, 0.1, 1]) * min(1, 8 / len(hosts)))
                await cluster.start_node(host)
            await cluster.wait_for_zero_gauges([], 20)
        cluster.record_event("disk_losses", hosts=hosts, copies=copies, start_time=start_time)

    async def run_disaster(self, rng: random.Random, kind: str) -> None:
        cluster, load = self.cluster, self.load
        if kind == "early-recover":
            return await self.recover_early(rng)
        if kind == "cluster-restore":
            hosts, backup_kind = list(cluster.hosts), rng.choice(["running", "paused", "stopped"])
            backups = await asyncio.gather(*(self.save_backup(h, backup_kind) for h in hosts))
            load.snapshots.update(zip(hosts, backups))
            await asyncio.sleep(rng.uniform(1, 10))
        else:  # A host, its voters, and then the next ids.
            first_index, count = rng.randrange(len(cluster.hosts)), rng.randint(2, 10)
            hosts = (cluster.hosts * 2)[first_index:]
            voters = [host for host in await cluster.get_voters(hosts[0]) if host in hosts]
            hosts = list(dict.fromkeys([hosts[0], *voters, *hosts]))[:count]
        await self.replace_disks(rng, hosts, [host for host in hosts if host in load.snapshots])
        if rng.random() < 0.5:
            await self.recover_early(rng)

    async def recover_early(self, rng: random.Random) -> None:
        """Runs `coflow recover` on several hosts at once, during a partition and kills."""
        cluster, load = self.cluster, self.load
        hosts = rng.sample(cluster.hosts, rng.randint(1, min(4, len(cluster.hosts))))

        async def partition_hosts() -> None:
            kind = rng.choice(["split", "drop-links", "drop-inbound", "isolate-range"])
            with load.record_fault(kind, hosts[0]):
                await load.inject_link_fault(rng, kind, hosts[0], rng.uniform(3, 14))

        async def restart_host(host: int, delay: float) -> None:
            await asyncio.sleep(delay)
            with load.record_fault("kill", host):
                await cluster.restart_node(host)
                await cluster.wait_for_zero_gauges([], 20)

        async def recover_host(host: int) -> None:
            if rng.random() < 0.5:  # Only a host that has not caught up quarantines its flows.
                await restart_host(host, rng.uniform(0, 2))
            for _ in range(rng.randint(1, 3)):
                await asyncio.sleep(rng.uniform(0, 4))
                # The assertion is true while every host has its first disk.
                flags = ["--assume-current"] * (rng.random() < 0.5 and not cluster.has_lost_disk)
                actions = [
                    self.run_remedy(host, "recover", *flags) for _ in range(rng.choice([1, 1, 2]))
                ]
                if rng.random() < 0.3:  # The new history starts after outcome_timeout, 2 s.
                    actions.append(restart_host(host, rng.uniform(1.95, 2.2)))
                await asyncio.gather(*actions)

        await asyncio.gather(partition_hosts(), *map(recover_host, hosts))

    async def run_procedure(
        self, rng: random.Random, kind: str, host: int, duration: float
    ) -> None:
        cluster, directory = self.cluster, self.cluster.get_data_directory(host)
        if kind == "move-directory":
            await cluster.stop_node(host, signal.SIGTERM)
            await run_shell('cp -a "$0" "$0.new"; rm -r "$0"; mv "$0.new" "$0"', directory)
            await self.load.run_recorded_command("adopt", str(directory))
            await cluster.start_node(host)
        elif kind == "full-disk":
            await self.fill_disk(rng, host, duration)
        elif kind == "upgrade":
            await cluster.stop_node(host, rng.choice([signal.SIGTERM, signal.SIGKILL]))
            cluster.daemon_paths.pop(host, None)
            await cluster.start_node(host)
            for _ in range(rng.choice([0, 1, 3])):  # During the conversion or the catch-up.
                await asyncio.sleep(rng.choice([0.02, 0.05, 0.1, 0.5]) * rng.uniform(0.5, 1.5))
                await cluster.restart_node(host)
        elif kind == "wrong-file":
            others = [other for other in cluster.hosts if other != host]
            omitted = rng.sample(others, rng.randint(1, len(others)))
            cluster.cluster_files[host] = cluster.cluster_file.with_name(f"wrong{host}.toml")
            cluster.write_cluster_file(
                cluster.cluster_files[host], omitted, removed_host_ids=rng.choice([[], omitted])
            )
            await cluster.restart_node(host, signal.SIGTERM)
            await asyncio.sleep(duration)
            del cluster.cluster_files[host]
            await cluster.restart_node(host, signal.SIGTERM)
        elif kind == "unmount":  # The daemon runs on an empty directory, until its disk returns.
            for script in ('mv "$0" "$0.old"', 'rm -rf "$0"; mv "$0.old" "$0"'):
                await cluster.stop_node(host)
                cluster.record_event("disk_loss", host=host, method=kind)
                await run_shell(script, directory)
                await cluster.start_node(host)
                self.load.repeat_opens(host)
                await asyncio.sleep(duration)
        elif kind == "wrong-init":
            await cluster.stop_node(host)
            cluster.replace_disk(host)
            links = rng.choice(["split", "isolate", "drop-links"])
            partition = self.load.start_task(self.load.inject_link_fault(rng, links, host, 5))
            await cluster.start_node(host)
            await asyncio.sleep(0.5)
            await self.run_remedy(host, "init")
            await partition
            self.load.repeat_opens(host)

    async def fill_disk(self, rng: random.Random, host: int, duration: float) -> None:
        mount_point = self.cluster.get_data_directory(host).parent
        usage = os.statvfs(mount_point)
        size = (usage.f_blocks - usage.f_bfree) * usage.f_frsize + (64 << 20)
        script = f'mount -o remount,size={size} "$0"; cat /dev/zero > "$0/filler"'
        await run_shell(script, mount_point)
        await asyncio.sleep(duration)
        if rng.random() < 0.5:
            daemon = self.cluster.daemons.get(host)
            self.cluster.trial_daemons.add(daemon)
            await self.cluster.restart_node(host, rng.choice([signal.SIGTERM, signal.SIGKILL]))
            # A daemon that cannot sync its log exits with 1.
            if daemon and daemon.returncode not in (0, 1, -signal.SIGTERM, -signal.SIGKILL):
                self.cluster.record_event("crash", host=host, exit_status=daemon.returncode)
            await asyncio.sleep(duration / 2)
        await run_shell('rm -f "$0/filler"; mount -o remount,size=5g "$0"', mount_point)

    async def export_orphans(self) -> None:
        """Records the gauge of each host's orphans, and the digests of their exported bytes."""
        cluster = self.cluster
        for host in cluster.hosts:
            count = (await cluster.get_metrics(host) or {}).get("orphaned_flows", 0)
            directory, flows, listing = cluster.directory / f"orphans{host}", [], ""
            if count:
                _, listing = await cluster.run_command("orphans", "list", host=host)
                await self.load.run_recorded_command(
                    "orphans", "export", "-o", directory, host=host
                )
            for path in directory.glob("*/*/*"):
                payload = path.read_bytes()
                coflow_id, flow_id = (int(part.split("-")[0]) for part in path.parts[-3::2])
                flows.append([coflow_id, flow_id, f"{len(payload)}:{zlib.crc32(payload):x}"])
            shutil.rmtree(directory, ignore_errors=True)
            cluster.record_event(
                "orphans", host=host, count=count, flows=flows, listing=listing[:2000]
            )

    async def prune_orphans(self) -> None:
        for host in self.cluster.hosts:
            if (await self.cluster.get_metrics(host) or {}).get("orphaned_flows"):
                await self.load.run_recorded_command("orphans", "prune", "--all", host=host)
