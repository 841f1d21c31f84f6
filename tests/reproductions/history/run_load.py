#!/usr/bin/python3
"""Runs a seeded load with faults, records the history, and checks it with check_history.py.

Faults come in rounds of up to --max-fault-count concurrent ones. A round loses at most one disk,
except with many-disks and cluster-restore. After each round an operator runs the remedies that the
hosts name, and waits until every host is repaired. --control injects no fault.
"""


import asyncio
import collections
import contextlib
import itertools
import json
import random
import signal
import time

import check_history
import support
from check_history import LINK_FAULTS
from cluster_operator import DISASTERS, PROCEDURES, Operator

NODE_FAULTS = [
    "kill",
    "terminate",
    "pause",
    "throttle",
    "crash-loop",
    "reboot",
    "kill-job",
    "pause-job",
]
EXCLUSIVE_FAULTS = [
    "empty-disk",
    "old-disk",
    "add-host",
    "drain-host",
    "lose-host",
    "omit-host",
    "rotate-key",
    "drain-undrain",
    *PROCEDURES,
]
POWER_FAULTS = ["power-loss", "cluster-power-loss"]
RETRIED_ERRORS = ("JobKilled", "UnavailableError", "OutcomeUnknownError")
SALVAGE_ERRORS = ("DataLossError", "UnavailableError", "OutcomeUnknownError")
LEAK_GAUGES = [
    "inbound_coflows",
    "receiving_coflows",
    "sending_coflows",
    "running_lead_coflows",
    "held_copies",
    "stored_bytes",
    "copy_memory_bytes",
    "unrecorded_outcomes",
]
FOREIGN_UID = 1001
UNLISTED_FLOW_ID = 2**64 - 1


class Load:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.random = random.Random(options.seed)
        self.active_hosts = [host for host in cluster.hosts if host not in cluster.storeless_hosts]
        self.host_weights = collections.defaultdict(lambda: self.random.choice([1, 1, 2, 6]))
        self.tasks, self.coflows, self.snapshots = set(), [], {}
        self.link_faults = collections.defaultdict(list)
        self.is_stopping = False
        self.next_host = len(cluster.hosts)
        self.active_key_id = 0
        self.operator = Operator(self)

    def start_task(self, coroutine):
        task = asyncio.ensure_future(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def choose_host(self, rng):
        return rng.choices(self.active_hosts, [self.host_weights[h] for h in self.active_hosts])[0]

    def choose_flow_count(self, rng):
        wide_count = rng.randint(self.options.max_flow_count // 8, self.options.max_flow_count)
        return rng.choices(
            [1, 2, 4, 8, 24, wide_count], [20, 30, 30, 15, 4, self.options.wide_coflow_weight]
        )[0]

    def choose_size(self, rng):
        if rng.random() < 0.03:
            return rng.choice([1400, 4096, 16384, 65536, 131072, 262144, 1 << 20]) + rng.randint(
                -1, 1
            )
        limits = [0, 1500, 40_000, 300_000, 2_500_000, 20_000_000]
        weights = [
            4,
            55,
            35,
            5,
            self.options.large_flow_weight,
            self.options.large_flow_weight / 15,
        ]
        return rng.randint(0, rng.choices(limits, weights)[0])

    async def repeat_call(self, coflow, host, operation, delay=0, **arguments):
        """Makes a call, and repeats it as promise S17 allows."""
        await asyncio.sleep(delay)
        end = {"error": "JobKilled"}
        is_essential = coflow.options["finish_late"] or operation in ("move_receiver", "release")
        for _ in range(40 if is_essential else 3):
            for _ in range(900):
                if (
                    host not in self.cluster.hosts
                    or self.cluster.jobs[host, coflow.uid].ready.is_set()
                ):
                    break
                await asyncio.sleep(0.1)
            if host not in self.cluster.hosts:
                break
            start_time = time.monotonic()
            end = await coflow.start_call(host, operation, **arguments)
            coflow.has_ended |= operation == "send" and end.get("error") in (None, "MissedError")
            is_immediate = (
                time.monotonic() - start_time < 0.5 and end.get("error") == "OutcomeUnknownError"
            )
            if end.get("error") not in RETRIED_ERRORS or (
                is_immediate and (self.is_stopping or self.random.random() < 0.1)
            ):
                break
            await asyncio.sleep(2 if is_immediate else 0.3)
        return end

    def start_attempts(self, rng, coflow, flow_id, sender, receiver, size, span):
        seed = f"{coflow.id}/{flow_id}"
        delay = span * rng.random()
        self.start_task(
            self.repeat_call(
                coflow,
                sender,
                "send",
                delay,
                flow=flow_id,
                receiver=receiver,
                seed=seed,
                size=size,
                is_file=size > 300 and rng.random() < 0.15,
            )
        )
        while rng.random() < coflow.rival_probability:
            self.start_task(
                self.repeat_call(
                    coflow,
                    rng.choice([sender, receiver, self.choose_host(rng)]),
                    "send",
                    rng.choice([delay, delay, delay + rng.random() / 20, rng.uniform(0, 12)]),
                    flow=flow_id,
                    receiver=receiver,
                    seed=seed + rng.choice(["", "", "/a", "/b"]),
                    size=rng.choice([size, size, size, self.choose_size(rng)]),
                )
            )

    async def run_moves(self, rng, coflow, receivers, senders, sizes):
        moved_hosts = set()
        for _ in range(rng.choice([1, 1, 2, 3])):
            await asyncio.sleep(
                rng.uniform(0, min(coflow.options["timeout"], 8) * rng.choice([0.02, 0.3, 1.1]))
            )
            from_host = rng.choice(list(receivers.values()))
            candidates = [h for h in self.active_hosts if h != from_host and h not in moved_hosts]
            if not candidates:
                break
            to_host = rng.choice(candidates)
            coflow.receivers.add(to_host)
            end = await self.repeat_call(
                coflow, coflow.lead, "move_receiver", from_host=from_host, to_host=to_host
            )
            if "error" in end:
                break
            moved_hosts.add(from_host)
            for flow_id in [key for key in receivers if receivers[key] == from_host]:
                receivers[flow_id] = to_host
                if flow_id != coflow.withheld_flow:
                    self.start_attempts(
                        rng, coflow, flow_id, senders[flow_id], to_host, sizes[flow_id], 0.05
                    )
            self.start_task(self.run_reader(rng, coflow, to_host, receivers))
        if (flow_id := coflow.withheld_flow) is not None:
            self.start_attempts(
                rng, coflow, flow_id, senders[flow_id], receivers[flow_id], sizes[flow_id], 0.05
            )

    async def run_reader(self, rng, coflow, host, receivers):
        def choose_flow_ids():
            flow_ids = [key for key in receivers if receivers[key] == host]
            return rng.sample(flow_ids, rng.randint(1, len(flow_ids))) if flow_ids else None

        async def read_flows(delay):
            options = {
                "use_readers": rng.random() < 0.15,
                "allow_unknown_status": rng.random() < 0.1,
            }
            return await self.repeat_call(
                coflow,
                host,
                "read",
                delay,
                options=options,
                flow_ids=choose_flow_ids() if rng.random() < 0.25 else None,
            )

        end = await read_flows(rng.choice([0, 0, 0, rng.uniform(0, 10)]))
        if "error" in end or end["result"]["status"] is None:
            return
        for _ in range(rng.randint(0, 4)):
            delay = rng.choice([0, rng.uniform(0, 3), rng.uniform(0, 25)])
            if self.is_stopping:
                return
            draw = rng.random()
            if draw < 0.3:
                await self.repeat_call(coflow, host, "release", delay, flow_ids=choose_flow_ids())
            elif draw < 0.55:
                await self.repeat_call(
                    coflow, host, rng.choice(["release"] * 3 + ["release_lazily"]), delay
                )
            elif draw < 0.6:
                await self.repeat_call(
                    coflow,
                    host,
                    "release_coflows",
                    delay,
                    options={"min_age": 0, "coflow_id": coflow.id},
                )
            await read_flows(rng.choice([0, rng.uniform(0, 12)]))

    async def run_stored_coflow(self, coflow_id):
        rng = random.Random(f"{self.options.seed}/{coflow_id}")
        lead = self.choose_host(rng)
        hosts = [self.choose_host(rng) for _ in range(self.choose_flow_count(rng))]
        pairs = rng.choice(
            [
                [(host, lead) for host in hosts],
                [(lead, host) for host in hosts],
                list(itertools.product(hosts[:3], hosts[:3])),
                [(host, hosts[0]) for host in hosts],
                [(host, self.choose_host(rng)) for host in hosts],
            ]
        )
        flow_ids = rng.choice([list(range(len(pairs))), rng.sample(range(1 << 40), len(pairs))])
        senders = dict(zip(flow_ids, (pair[0] for pair in pairs)))
        receivers = dict(zip(flow_ids, (pair[1] for pair in pairs)))
        sizes = {
            flow_id: self.choose_size(rng)
            if rng.random() < 50 / len(pairs)
            else rng.randint(0, 300)
            for flow_id in flow_ids
        }
        names_senders = rng.random() < 0.5
        flows = [[key, receivers[key], senders[key] if names_senders else None] for key in flow_ids]
        timeout = rng.choice(self.options.timeouts)
        options = {
            "timeout": timeout,
            "finish_late": rng.random() < 0.25,
            "weight": rng.choice([1, 1, 50]),
            "retention": rng.choice([0, 0, 0, 0, 2, 15, 3600]),
            "recomputable": rng.random() < 0.1,
        }
        uid = rng.choice(self.cluster.uids)
        coflow = await self.cluster.create_coflow(lead, coflow_id, flows, uid, **options)
        if coflow is None:
            return
        coflow.options, coflow.receivers = options, set(receivers.values())
        coflow.rival_probability = rng.choice([0, 0, 0.2, 0.5]) * min(1, 100 / len(pairs))
        coflow.has_ended, coflow.flow_receivers = False, receivers
        self.coflows.append(coflow)
        has_moves = timeout > 1 and rng.random() < self.options.move_share
        coflow.withheld_flow = (
            rng.choice(flow_ids) if rng.random() < (0.7 if has_moves else 0.03) else None
        )

        def start_call(host, operation, delay=0, **arguments):
            self.start_task(self.repeat_call(coflow, host, operation, delay, **arguments))

        start_call(
            lead,
            rng.choice(["open", "open_and_watch"]),
            rng.choice([0, 0, 0, min(timeout, 5) * rng.random() / 3]),
        )
        span = min(timeout, 12) * rng.choice([0, 0.05, 0.05, 0.5, 1.3])
        for key in flow_ids:
            if key != coflow.withheld_flow:
                self.start_attempts(
                    rng, coflow, key, senders[key], receivers[key], sizes[key], span
                )
        for host in set(receivers.values()):
            self.start_task(self.run_reader(rng, coflow, host, receivers))
        for _ in range(rng.randint(0, 4)):
            operation = rng.choice(["watch", "watch", "get_status", "get_status", "find_coflows"])
            start_call(
                self.choose_host(rng),
                operation,
                rng.choice([0, rng.uniform(0, min(timeout, 12) * 1.2), rng.uniform(0, 20)]),
                **({"options": {"coflow_id": coflow_id}} if operation == "find_coflows" else {}),
            )
        if rng.random() < 0.06:
            start_call(
                self.choose_host(rng),
                "cancel",
                min(timeout, 12) * rng.choice([0.01, 0.3, 1.5]) * rng.random(),
            )
        elif options["finish_late"] and coflow.withheld_flow is not None and not has_moves:
            start_call(self.choose_host(rng), "cancel", min(timeout, 12) + 4)
        for _ in range(rng.randint(1, 8) if rng.random() < self.options.irregular_share else 0):
            host = rng.choice([self.choose_host(rng), rng.choice(list(receivers.values()))])
            delay = rng.uniform(
                0, min(timeout, 12) * rng.choice([0.1, 1.2]) + rng.choice([0, 0, 10, 25])
            )
            own_ids = [key for key in flow_ids if receivers[key] == host]
            operation = rng.choice(
                ["release", "release", "read", "open", "release_coflows", "send"]
            )
            start_call(
                lead if operation == "open" else host,
                operation,
                delay,
                is_irregular=True,
                **{
                    "release": {
                        "flow_ids": rng.choice(
                            [None, own_ids[:1] or flow_ids[:1], own_ids[-1:] or None]
                        )
                    },
                    "read": {"options": {"allow_unknown_status": rng.random() < 0.5}},
                    "open": {"flows": rng.sample(flows, len(flows))},
                    "release_coflows": {"options": {"min_age": 0, "coflow_id": coflow_id}},
                    "send": {
                        "flow": UNLISTED_FLOW_ID,
                        "receiver": self.choose_host(rng),
                        "seed": "unlisted",
                        "size": self.choose_size(rng),
                    },
                }[operation],
            )
        if has_moves:
            self.start_task(self.run_moves(rng, coflow, receivers, senders, sizes))
        if uid == 0 and FOREIGN_UID in self.cluster.uids and rng.random() < 0.1:
            await asyncio.sleep(rng.random())
            operation = rng.choice(
                [
                    "read",
                    "release",
                    "cancel",
                    "watch",
                    "get_status",
                    "find_coflows",
                    "release_coflows",
                ]
            )
            filters = (
                {"coflow_id": coflow_id, "min_age": 0} if operation.endswith("coflows") else {}
            )
            await coflow.start_call(
                rng.choice(sorted(coflow.receivers)), operation, FOREIGN_UID, options=filters
            )

    def create_gather_plan(self, rng, timeout, max_shard_count):
        shard_count = rng.randint(1, max_shard_count)
        shards = [
            list({self.choose_host(rng): 0 for _ in range(rng.randint(1, 3))})
            for _ in range(shard_count)
        ]
        error_names = rng.choice([[None]] * 6 + [[None] * 4 + ["NotFoundError", "ConflictError"]])
        delay = timeout * rng.choice([0, 0, 0.05, 0.2, 1.2])
        replies = [
            [min(self.choose_size(rng), 3_000_000), delay * rng.random(), rng.choice(error_names)]
            for _ in shards
        ]
        options = {}
        if rng.random() < 0.15:
            options[rng.choice(["min_reply_count", "required_reply_count"])] = rng.randint(
                1, shard_count
            )
        return {
            "shards": shards,
            "replies": replies,
            "options": options,
            "request_size": rng.choice([0] * 8 + [5000, 100_000]),
        }

    async def run_gather(self, gather_id):
        rng = random.Random(f"{self.options.seed}/gather/{gather_id}")
        timeout = rng.choice([0.05, 0.3, 0.3, 1, 5, 20])
        plan = self.create_gather_plan(rng, timeout, rng.choice([3, 3, 12]))
        plan["seed"] = f"g{gather_id}"
        plan["options"].update(timeout=timeout, coflow_id=gather_id)
        if rng.random() < 0.12:
            plan["nested"] = self.create_gather_plan(rng, timeout / 2, 3)
        if rng.random() < 0.05:
            plan["cancel_delay"] = timeout * rng.random() / 4
        await self.cluster.start_call(
            self.choose_host(rng), "gather", rng.choice(self.cluster.uids), plan=plan
        )

    async def generate_arrivals(self, rate, run_request):
        for request_id in range(1, 10_000_000 if rate else 0):
            await asyncio.sleep(self.random.expovariate(rate))
            if self.is_stopping:
                return
            self.start_task(run_request(request_id))

    @contextlib.contextmanager
    def record_fault(self, kind, host, **details):
        start_time = time.monotonic()
        yield
        self.cluster.record_event("fault", kind=kind, host=host, start_time=start_time, **details)

    async def run_recorded_command(self, *arguments, host=None, timeout=30):
        exit_status, output = await self.cluster.run_command(*arguments, host=host, timeout=timeout)
        self.cluster.record_event(
            "command", name=arguments[0], host=host, exit_status=exit_status, output=output[-600:]
        )
        return exit_status

    async def reload_hosts(self, hosts):
        self.cluster.write_cluster_file()
        for host in hosts:
            for _ in range(200):
                if (await self.cluster.run_command("reload", host=host, timeout=90))[0] == 0:
                    break
                await asyncio.sleep(0.3)

    async def remove_host(self, host, signal_number, delay, is_declared=True):
        cluster = self.cluster
        await cluster.stop_node(host, signal_number)
        for uid in cluster.uids:
            await cluster.jobs[host, uid].kill_process()
        cluster.replace_disk(host)
        cluster.record_event("host_removed", host=host, was_drained=signal_number == signal.SIGTERM)
        await asyncio.sleep(delay)
        cluster.hosts.remove(host)
        if is_declared:
            cluster.settings.setdefault("removed_host_ids", []).append(host)
        self.snapshots.pop(host, None)
        await self.reload_hosts(cluster.hosts)

    async def drain_host(self, host):
        self.active_hosts.remove(host)
        drain = self.start_task(
            self.run_recorded_command("drain", "--timeout", "110s", host=host, timeout=120)
        )
        for iteration in range(60):
            await asyncio.wait([drain], timeout=2)
            if drain.done():
                break
            self.cluster.record_event("prune", host=host)
            await support.wait_for_call(
                self.cluster.start_call(host, "release_coflows", options={"min_age": 0}), 20
            )
            for coflow in self.coflows if iteration == 20 else []:
                if coflow.options["finish_late"] and coflow.lead in self.cluster.hosts:
                    coflow.start_call(coflow.lead, "cancel")
        if await drain == 0:
            return await self.remove_host(host, signal.SIGTERM, 0)
        await self.run_recorded_command("top", "--all", host=host, timeout=3)
        await self.run_recorded_command("undrain", host=host)
        self.active_hosts.append(host)

    async def inject_link_fault(self, rng, kind, host, duration):
        cluster = self.cluster
        side = set(rng.sample(cluster.hosts, len(cluster.hosts) // 2))
        all_links = list(itertools.permutations(cluster.hosts, 2))
        if kind == "isolate-range":  # The next hosts by id, which are most of the host's voters.
            side = set((cluster.hosts * 2)[cluster.hosts.index(host) + 1 :][: min(5, len(side))])
        cut_links = [(a, b) for a, b in all_links if (a in side) != (b in side)]
        links = {
            "drop-inbound": [link for link in all_links if link[1] == host],
            "drop-outbound": [link for link in all_links if link[0] == host],
            "split": cut_links,
            "isolate-range": cut_links,
            "drop-links": rng.sample(all_links, max(1, len(all_links) // rng.choice([3, 8, 20]))),
        }.get(kind, cluster.list_links(host))
        set_name = {"loss": "lossy", "send-error": "rejected"}.get(kind, "dropped")
        cluster.record_event("links", kind=kind, links=links if len(links) < 60 else len(links))
        self.link_faults[set_name].append(links)
        cluster.set_link_faults(set_name, sum(self.link_faults[set_name], []))
        await asyncio.sleep(duration)
        self.link_faults[set_name].remove(links)
        cluster.set_link_faults(set_name, sum(self.link_faults[set_name], []))

    async def inject_fault(self, rng, kind, host):
        cluster = self.cluster
        await asyncio.sleep(rng.choice([0, rng.uniform(0, 3)]))
        duration = rng.choice(self.options.fault_durations) * rng.uniform(0.5, 1.2)
        jobs = [
            cluster.jobs[host, uid]
            for uid in cluster.uids
            if not cluster.jobs[host, uid].is_embedded
        ]
        with self.record_fault(kind, host):
            if kind in LINK_FAULTS:
                await self.inject_link_fault(rng, kind, host, duration)
            elif kind in ("pause", "throttle"):
                for _ in range(1 if kind == "pause" else int(duration * 10) + 1):
                    cluster.signal_node(host, signal.SIGSTOP)
                    await asyncio.sleep(duration if kind == "pause" else 0.1)
                    cluster.signal_node(host, signal.SIGCONT)
                    await asyncio.sleep(0.003)
            elif kind == "pause-job":
                for signal_number, delay in [(signal.SIGSTOP, duration), (signal.SIGCONT, 0)]:
                    for job in jobs:
                        job.process.send_signal(signal_number)
                    await asyncio.sleep(delay)
            elif kind == "crash-loop":
                for _ in range(rng.randint(2, 6)):
                    await cluster.restart_node(host)
                    await asyncio.sleep(rng.choice([0.03, 0.1, 0.4, 1.5]) * rng.uniform(0.5, 1.5))
            elif kind == "add-host":
                host, self.next_host = self.next_host, self.next_host + 1
                for uid in cluster.uids:
                    cluster.jobs[host, uid] = support.Job(cluster, host, uid)
                cluster.hosts.append(host)
                await self.reload_hosts(cluster.hosts[:-1])
                await cluster.start_host(host)
                self.active_hosts.append(host)
            elif kind in PROCEDURES:
                await self.operator.run_procedure(rng, kind, host, duration)
            elif kind == "drain-host":
                await self.drain_host(host)
            elif kind == "drain-undrain":
                await cluster.run_command(
                    "drain", "--timeout", f"{int(duration * 1000) + 1}ms", host=host, timeout=90
                )
                await self.run_recorded_command("undrain", host=host)
            elif kind in ("lose-host", "omit-host"):
                self.active_hosts.remove(host)
                await self.remove_host(host, signal.SIGKILL, duration, kind == "lose-host")
            elif kind == "rotate-key":
                await cluster.run_command("key", "add", cluster.key_file)
                key_ids = [
                    line.split()[0]
                    for line in cluster.key_file.read_text().splitlines()
                    if line[:1].isdigit()
                ]
                new_id = next(key_id for key_id in key_ids if key_id != str(self.active_key_id))
                await self.reload_hosts(cluster.hosts)
                for action, key_id in [("activate", new_id), ("remove", str(self.active_key_id))]:
                    await self.run_recorded_command("key", action, cluster.key_file, key_id)
                    await self.reload_hosts(cluster.hosts)
                self.active_key_id = new_id
            else:
                if kind == "power-loss":
                    await cluster.cut_power(host)
                elif kind != "kill-job":
                    await cluster.stop_node(
                        host, signal.SIGTERM if kind == "terminate" else signal.SIGKILL
                    )
                killed_jobs = jobs if kind in ("kill-job", "reboot") else []
                for job in killed_jobs:
                    await job.kill_process()
                if kind == "reboot":
                    cluster.reset_clock(host, rng.choice([5, 20, 60, rng.randrange(10, 10**7)]))
                if kind == "empty-disk":
                    cluster.replace_disk(host)
                elif kind == "old-disk":
                    await self.operator.restore_backup(rng, host)
                await asyncio.sleep(duration)
                if kind != "kill-job":
                    await cluster.start_node(host)
                for job in killed_jobs:
                    await job.start_process()
                for _ in range(rng.choice([0, 0, 1, 3]) if kind.endswith("disk") else 0):
                    # The same host fails again during its recovery.
                    await asyncio.sleep(rng.choice([0.02, 0.05, 0.1, 0.5]) * rng.uniform(0.5, 1.5))
                    await (cluster.cut_power if cluster.uses_loop_devices else cluster.stop_node)(
                        host
                    )
                    await cluster.start_node(host)
                if kind.endswith("disk"):
                    self.repeat_opens(host)
            for uid in cluster.uids if host in cluster.hosts else []:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(cluster.jobs[host, uid].ready.wait(), 20)
            for _ in range(
                50
                if host in cluster.hosts and kind not in LINK_FAULTS + ["pause", "throttle"]
                else 0
            ):
                if await cluster.get_metrics(host):
                    break
                await asyncio.sleep(0.05)

    def repeat_opens(self, lead):
        """The library does not repeat a finished Open, which would hide other findings."""
        for coflow in self.coflows:
            if coflow.lead == lead and coflow.options["timeout"] > 1 and not coflow.has_ended:
                self.start_task(self.repeat_call(coflow, lead, "open"))

    async def inject_cluster_power_loss(self, rng, disk_fault):
        """Cuts the power of every host. With a `disk_fault` that ends in "disk", one also loses its disk."""
        cluster = self.cluster
        host = (
            rng.choice(sorted(self.snapshots))
            if disk_fault == "old-disk"
            else self.choose_host(rng)
        )
        with contextlib.ExitStack() as stack:
            for other_host in cluster.hosts:
                stack.enter_context(self.record_fault("cluster-power-loss", other_host))
            await asyncio.gather(*map(cluster.cut_power, cluster.hosts))
            if disk_fault.endswith("disk"):
                cluster.replace_disk(
                    host, self.snapshots.pop(host) if disk_fault == "old-disk" else None
                )
                self.repeat_opens(host)
            for other_host in rng.sample(cluster.hosts, len(cluster.hosts)):
                await asyncio.sleep(rng.choice([0, 0, 0.1, 1]))
                await cluster.start_node(other_host)
            await cluster.wait_for_zero_gauges([], 20)
            await asyncio.sleep(0.1)

    async def inject_faults(self, end_time):
        rng, cluster = random.Random(f"{self.options.seed}/faults"), self.cluster
        while (time.monotonic() < end_time or cluster.daemon_paths) and not cluster.crashes:
            await asyncio.sleep(rng.choice([0, 1, 5]))
            if self.options.control:
                continue
            if "old-disk" in self.options.faults and len(self.snapshots) < 2:
                host = self.choose_host(rng)
                self.snapshots[host] = await self.operator.save_backup(
                    host, rng.choice(["running", "paused", "stopped"])
                )
            kinds = rng.choices(self.options.faults, k=rng.randint(1, self.options.max_fault_count))
            kinds = [k for k in kinds if k in EXCLUSIVE_FAULTS][:1] + [
                k for k in kinds if k not in EXCLUSIVE_FAULTS
            ]
            faults, victims = [], set()
            if disasters := [kind for kind in kinds if kind in DISASTERS]:
                faults.append(self.operator.run_disaster(random.Random(rng.random()), disasters[0]))
                kinds = [kind for kind in kinds if kind in LINK_FAULTS]
            if "cluster-power-loss" in kinds:
                faults.append(self.inject_cluster_power_loss(rng, kinds[0]))
                kinds = [kind for kind in kinds if kind in LINK_FAULTS]
            for kind in kinds:
                host = (
                    rng.choice(sorted(self.snapshots))
                    if kind == "old-disk"
                    else self.choose_host(rng)
                )
                if kind == "upgrade" and cluster.daemon_paths:
                    host = rng.choice(sorted(cluster.daemon_paths))
                if cluster.storeless_hosts and kind not in EXCLUSIVE_FAULTS and rng.random() < 0.3:
                    host = rng.choice(sorted(cluster.storeless_hosts))
                if kind in ("drain-host", "lose-host", "omit-host") and len(self.active_hosts) <= 3:
                    kind = "add-host"
                if kind in LINK_FAULTS or host not in victims:
                    faults.append(self.inject_fault(random.Random(rng.random()), kind, host))
                if kind not in LINK_FAULTS:
                    victims.add(host)
            await asyncio.gather(*faults)
            start_time = time.monotonic()
            nonzero = await self.operator.repair_cluster(60)
            cluster.record_event("repair", start_time=start_time, nonzero=nonzero)
            if nonzero:
                return

    async def finish_coflows(self):
        """Records each final status, reads every receiver, and releases everything."""
        limit = asyncio.Semaphore(100)

        async def finish_coflow(coflow):
            async with limit:
                if coflow.lead in self.cluster.hosts:
                    for operation in (
                        ["get_status", "cancel"]
                        if coflow.options["finish_late"]
                        else ["get_status"]
                    ):
                        await support.wait_for_call(
                            coflow.start_call(coflow.lead, operation, is_final=True), 30
                        )
                for host in coflow.receivers & set(self.cluster.hosts):
                    await read_and_release(coflow, host)

        async def read_and_release(coflow, host):
            async def run_call(operation, **arguments):
                future = coflow.start_call(host, operation, is_final=True, **arguments)
                self.start_task(future)
                timeout = 60 if coflow.lead in self.cluster.hosts else 0.5
                return await support.wait_for_call(future, timeout)

            async def make_call(operation, **arguments):
                return (await run_call(operation, **arguments)).get("error")

            options = {"allow_unknown_status": True}
            if await make_call("read") in SALVAGE_ERRORS:
                if await make_call("read", options=options) in SALVAGE_ERRORS:
                    await asyncio.gather(
                        *(
                            make_call("read", options=options, flow_ids=[flow_id])
                            for flow_id, receiver in coflow.flow_receivers.items()
                            if receiver == host
                        )
                    )
            for _ in range(3):  # A Release fails if an earlier, concurrent Read of its client does.
                if "earlier Read" not in (await run_call("release")).get("message", ""):
                    break

        await asyncio.gather(*map(finish_coflow, self.coflows))


async def run_load(cluster, options):
    cluster.uids, cluster.storeless_hosts = options.uids, set(options.storeless_hosts)
    cluster.embedded_hosts = set(options.embedded_hosts) | cluster.storeless_hosts
    cluster.writes_stamps = True
    cluster.uses_loop_devices = bool(set(POWER_FAULTS) & set(options.faults))
    support.require(
        not (cluster.uses_loop_devices and options.use_disk), "power faults exclude --use-disk"
    )
    cluster.daemon_path = options.daemon or cluster.daemon_path
    cluster.has_separate_disks = "full-disk" in options.faults
    if "upgrade" in options.faults:
        cluster.daemon_paths = dict.fromkeys(range(options.host_count), options.old_daemon)
    if options.separate_clocks:
        cluster.clock_random = random.Random(f"{options.seed}/clocks")
    await cluster.start_cluster(options.host_count, **json.loads(options.settings))
    load = Load(cluster, options)
    load.start_task(load.generate_arrivals(options.stored_rate, load.run_stored_coflow))
    load.start_task(load.generate_arrivals(options.gather_rate, load.run_gather))
    await load.inject_faults(time.monotonic() + options.duration)
    if cluster.crashes:  # Each final read on a dead host would wait for its timeout.
        return [f"a process exited by itself: {cluster.crashes}"]
    await asyncio.sleep(3)
    load.is_stopping = True
    settle_time = time.monotonic() + max(options.timeouts) + 12
    while load.tasks and time.monotonic() < settle_time:
        await asyncio.sleep(0.5)
    cluster.record_event("final_phase")
    await load.operator.export_orphans()
    await load.finish_coflows()
    await load.operator.prune_orphans()
    cluster.record_event("leaks", nonzero=await cluster.wait_for_zero_gauges(LEAK_GAUGES, 25))
    if load.tasks:
        await asyncio.wait(load.tasks, timeout=15)
    for host in cluster.hosts:
        cluster.record_event("metrics", host=host, metrics=await cluster.get_metrics(host))
        await support.wait_for_call(cluster.start_call(host, "find_coflows"), 5)
    cluster.record_event("run_end")
    for task in list(load.tasks):
        task.cancel()
    await cluster.stop_processes()
    return check_history.check_directory(cluster.output_directory)


if __name__ == "__main__":
    parser = support.create_parser(__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--host-count", type=int, default=6)
    parser.add_argument("--duration", type=float, default=60, help="seconds of arrivals and faults")
    parser.add_argument("--stored-rate", type=float, default=25, help="per second, in the cluster")
    parser.add_argument("--gather-rate", type=float, default=20, help="per second, in the cluster")
    parser.add_argument(
        "--timeouts", type=float, nargs="+", default=[0.03, 0.1, 0.3, 1, 1.01, 3, 8, 30]
    )
    parser.add_argument("--large-flow-weight", type=float, default=0.7)
    parser.add_argument("--wide-coflow-weight", type=float, default=0.5)
    parser.add_argument("--max-flow-count", type=int, default=200)
    parser.add_argument("--move-share", type=float, default=0.3)
    parser.add_argument("--uids", type=int, nargs="+", default=[0, FOREIGN_UID])
    parser.add_argument("--embedded-hosts", type=int, nargs="*", default=[])
    parser.add_argument(
        "--storeless-hosts",
        type=int,
        nargs="*",
        default=[],
        help="idle embedded nodes without a data directory",
    )
    parser.add_argument(
        "--irregular-share",
        type=float,
        default=0,
        help="the share of coflows that also get calls on any host at any time",
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=NODE_FAULTS + LINK_FAULTS + EXCLUSIVE_FAULTS + POWER_FAULTS + DISASTERS,
        default=NODE_FAULTS + LINK_FAULTS + ["empty-disk", "old-disk"] * 2,
    )
    parser.add_argument(
        "--separate-clocks",
        action="store_true",
        help="give each host its own monotonic clock, which a power loss resets",
    )
    parser.add_argument("--max-fault-count", type=int, default=3)
    parser.add_argument(
        "--fault-durations", type=float, nargs="+", default=[0.05, 0.5, 2, 2, 6, 14]
    )
    parser.add_argument(
        "--settings", default="{}", help="top-level keys of the cluster file, as JSON"
    )
    parser.add_argument("--daemon", help="path of another coflowd, such as a sanitizer build")
    parser.add_argument(
        "--old-daemon",
        default="build-release-0.6.0/build/bin/coflowd",
        help="the coflowd that each host runs until its fault `upgrade`",
    )
    support.run_scenario(run_load, parser)
