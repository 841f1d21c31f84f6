"""One host's job. It uses both APIs through the public client, and records but never judges."""

import argparse
import asyncio
import contextlib
import hashlib
import json
import os
import random
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any

import coflow
from audit_history import History, Record, load_records
from audit_workload import Attempt, Move, Plan, create_plan, draw_size

# After the last arrival, the time for delayed requests, and then the time for the final reads.
SETTLE_SECONDS = 22
FINAL_READ_SECONDS = 20
STALL_PROBE_SECONDS = 0.001
# The CPU time of the job's own work, on its largest payloads and for each record. Any further CPU
# time of its event loop is the library's, and no stall.
PAYLOAD_CPU_SECONDS = 0.025
RECORD_CPU_SECONDS = 0.001
# The service "limited" has this many workers on each host, and this mean handler time.
WORKER_COUNT = 2
HANDLER_SECONDS = 0.01


Task = Coroutine[Any, Any, None]
FlowDigest = tuple[int, str]


def compute_digest(payload: bytes | bytearray | memoryview) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def read_in_parts(reader: coflow.FlowReader, rng: random.Random) -> bytes:
    """Returns the bytes of `reader`, of which it reads the later part first."""
    offset = reader.seek(rng.randint(0, reader.size))
    later_part = reader.read(reader.size - offset)
    reader.seek(0)
    return reader.read(offset) + later_part


class Job:
    def __init__(self, options: argparse.Namespace, client: coflow.AsyncClient) -> None:
        self.options = options
        self.client = client
        self.host = client.host_id
        self.membership = options.membership
        self.end_time = options.start_at + options.duration
        path = options.output_directory / f"host{self.host}.history"
        self.history = History(path)
        self.tasks = asyncio.TaskGroup()
        self.rng = random.Random(f"{options.seed}/{self.host}/{path.stat().st_size}")
        records = load_records(path)
        self.finished = {(r["id"], r["step"]) for r in records if r["kind"] == "finished"}
        # Each lead announces its specs and its successful moves to the other jobs.
        self.announcements: list[list[Record]] = [[] for _ in options.job_addresses]
        for record in records:
            if record["kind"] in ("spec", "moved"):
                self.announcements[coflow.Spec(record["spec"]).lead].append(record)
        self.busy_worker_count = 0
        self.subscribers: set[asyncio.StreamWriter] = set()

    async def run_forever(self) -> None:
        address, port = self.options.job_addresses[self.host]
        await asyncio.start_server(
            self.publish_announcements, self.options.bind_address or address, port
        )
        await self.client.serve("audit", self.handle_request)
        await self.client.serve("limited", self.handle_limited_request, concurrency=WORKER_COUNT)
        async with self.tasks:
            self.tasks.create_task(self.measure_stalls())
            for lead, records in enumerate(self.announcements):
                if lead != self.host:
                    self.tasks.create_task(self.subscribe_to_announcements(lead))
                for record in records:  # A restarted job repeats its unfinished work.
                    if (record["id"], record["kind"]) not in self.finished:
                        self.tasks.create_task(self.handle_announcement(record))
            await asyncio.gather(
                self.generate_arrivals(self.options.gather_rate, self.run_gather),
                self.generate_arrivals(self.options.limited_rate, self.run_limited_gather),
                self.generate_arrivals(self.options.stored_rate, self.create_coflow),
            )
            await asyncio.sleep(self.end_time + SETTLE_SECONDS - time.time())
            await self.read_every_flow()

    async def measure_stalls(self) -> None:
        """Records each interval in which the job's event loop was overdue with a timer."""
        tick_time = time.time()
        while True:
            expected_time, cpu_time = tick_time + STALL_PROBE_SECONDS, time.thread_time()
            old_count = self.history.record_count
            await asyncio.sleep(STALL_PROBE_SECONDS)
            tick_time = time.time()
            record_count = self.history.record_count - old_count
            cpu_time += PAYLOAD_CPU_SECONDS + RECORD_CPU_SECONDS * record_count
            expected_time += max(0, time.thread_time() - cpu_time)
            if tick_time > expected_time + STALL_PROBE_SECONDS:
                self.history.append_record("stall", start=expected_time)

    async def generate_arrivals(self, rate: float, run_arrival: Callable[[], Task]) -> None:
        await asyncio.sleep(self.options.start_at - time.time())
        while time.time() < self.end_time:
            if self.host in self.membership.list_active_hosts(time.time()):
                self.tasks.create_task(run_arrival())
            await asyncio.sleep(self.rng.expovariate(rate))

    async def publish_announcements(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Streams this lead's records from the index that a subscriber names, with heartbeats."""
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError):
            first_index = int(await reader.readline())
            for record in self.announcements[self.host][first_index:]:
                writer.write(json.dumps(record).encode() + b"\n")
            self.subscribers.add(writer)
            while not writer.is_closing():
                writer.write(b"\n")
                await asyncio.sleep(0.3)
        self.subscribers.discard(writer)

    async def subscribe_to_announcements(self, lead: int) -> None:
        while True:
            with contextlib.suppress(OSError):
                connection = asyncio.open_connection(*self.options.job_addresses[lead])
                reader, writer = await asyncio.wait_for(connection, 1)
                with contextlib.closing(writer):
                    writer.write(b"%d\n" % len(self.announcements[lead]))
                    while (line := await asyncio.wait_for(reader.readline(), 1)).endswith(b"\n"):
                        if line.strip():
                            self.add_announcement(json.loads(line))
            await asyncio.sleep(0.1)

    def add_announcement(self, record: Record) -> None:
        fields = {key: record[key] for key in ("id", "spec", "hosts", "active_hosts")}
        record = self.history.append_record(record["kind"], **fields)
        lead = coflow.Spec(record["spec"]).lead
        self.announcements[lead].append(record)
        self.tasks.create_task(self.handle_announcement(record))
        for writer in self.subscribers if lead == self.host else ():
            if not writer.is_closing():
                writer.write(json.dumps(record).encode() + b"\n")

    def decode_announcement(self, record: Record) -> tuple[coflow.Spec, Plan]:
        spec = coflow.Spec(record["spec"])
        host_lists = record["hosts"], record["active_hosts"]
        return spec, create_plan(self.options.seed, spec.id, spec.lead, *host_lists)

    async def create_coflow(self) -> None:
        hosts = self.membership.list_storage_hosts(time.time())
        active_hosts = self.membership.list_active_hosts(time.time())
        if self.host not in hosts:
            return
        coflow_id = self.rng.getrandbits(48)
        plan = create_plan(self.options.seed, coflow_id, self.host, hosts, active_hosts)
        flags = {"finish_late": plan.finish_late, "recomputable": plan.recomputable}
        with self.history.record_call(
            "create", coflow_id, receivers=plan.receivers, **flags
        ) as result:
            spec = self.client.create_spec(
                coflow_id, list_flows(plan), timeout=plan.timeout, **flags
            )
            result.update(deadline=time.time() + plan.timeout, timeout=plan.timeout)
            result["is_shed"] = spec.is_shed
            host_lists = {"hosts": hosts, "active_hosts": active_hosts}
            self.add_announcement({"kind": "spec", "id": spec.id, "spec": str(spec), **host_lists})

    async def handle_announcement(self, record: Record) -> None:
        """Makes every request that the plan assigns to this host after `record`."""
        spec, plan = self.decode_announcement(record)
        if record["kind"] == "spec":
            requests = self.list_requests(spec, plan, record)
        else:
            requests = self.list_requests_after_move(spec, plan)
        if requests:
            await asyncio.gather(*requests)
            self.history.append_record("finished", id=spec.id, step=record["kind"])

    def list_requests(self, spec: coflow.Spec, plan: Plan, record: Record) -> list[Task]:
        requests = [
            self.send_attempt(spec, attempt, plan.receivers[attempt.flow_id])
            for attempt in plan.attempts
            if attempt.sender == self.host
        ]
        if self.host in (spec.lead, *plan.watchers):
            requests.append(self.watch_coflow(spec, plan))
        if self.host == spec.lead and plan.cancel_delay is not None:
            requests.append(self.query_status("cancel", spec, plan.cancel_delay))
        if self.host == spec.lead and plan.move:
            requests.append(self.move_receiver(spec, plan.move, record))
        if self.host in plan.watchers:
            requests.append(self.query_status("get_status", spec, self.rng.uniform(0, 15)))
        if flow_ids := list_received_flows(plan, self.host):
            requests.append(self.consume_flows(spec, flow_ids))
        return requests

    def list_requests_after_move(self, spec: coflow.Spec, plan: Plan) -> list[Task]:
        assert plan.move
        requests = [
            self.send_attempt(spec, attempt, plan.move.to_host)
            for attempt in plan.move.attempts
            if attempt.sender == self.host
        ]
        if self.host == plan.move.to_host and self.host not in plan.receivers:
            flow_ids = list_received_flows(plan, plan.move.from_host)
            requests.append(self.consume_flows(spec, flow_ids))
        return requests

    async def move_receiver(self, spec: coflow.Spec, move: Move, record: Record) -> None:
        await asyncio.sleep(move.delay)
        hosts = {"from_host": move.from_host, "to_host": move.to_host}
        with self.history.record_call("move", spec.id, **hosts):
            await self.client.move_receiver(spec, **hosts)
            self.add_announcement(record | {"kind": "moved"})

    async def send_attempt(self, spec: coflow.Spec, attempt: Attempt, receiver: int) -> None:
        """Sends from a file or a buffer, and overwrites that source once the `send` has ended."""
        await asyncio.sleep(attempt.delay)
        payload = bytearray(random.Random(attempt.content_seed).randbytes(attempt.size))
        fields = {"flow": attempt.flow_id, "receiver": receiver, "size": attempt.size}
        with self.history.record_call("send", spec.id, digest=compute_digest(payload), **fields):
            with contextlib.ExitStack() as stack:
                if attempt.is_file:
                    descriptor, path = tempfile.mkstemp()
                    stack.callback(os.close, descriptor)
                    stack.callback(os.ftruncate, descriptor, attempt.size // 2)
                    stack.callback(os.pwrite, descriptor, bytes(attempt.size), 0)
                    os.write(descriptor, payload)
                    handle = self.client.send_file(spec, attempt.flow_id, path, receiver)
                    os.unlink(path)
                else:
                    stack.callback(payload.__setitem__, slice(None), bytes(attempt.size))
                    handle = self.client.send(spec, attempt.flow_id, payload, receiver)
                await handle

    async def watch_coflow(self, spec: coflow.Spec, plan: Plan) -> None:
        with self.history.record_call("watch", spec.id) as result:
            if self.host == spec.lead:
                await self.record_events(result, self.client.open_and_watch(spec, list_flows(plan)))
            else:
                await self.record_events(result, self.client.watch(spec))

    async def record_events(self, result: Record, events: AsyncIterator[Any]) -> None:
        result["watch_start"] = time.time()
        async for event in events:
            fields: Record
            if isinstance(event, coflow.Reply):
                digest = None if event.error else compute_digest(event.payload)
                fields = {"shard": event.shard_index, "replica": event.host, "digest": digest}
                self.history.append_record("reply", call=result["call"], **fields)
            else:
                fields = {"status": event.status, "at_risk": event.at_risk}
                self.history.append_record("update", call=result["call"], **fields)
                if isinstance(event, coflow.GatherUpdate):
                    result["absent_shards"] = event.absent_shards
                else:
                    result["finished_late"] = event.finished_late
                result.update(status=event.status, miss_reason=event.miss_reason)

    async def query_status(self, method: str, spec: coflow.Spec, delay: float) -> None:
        await asyncio.sleep(delay)
        with self.history.record_call(method, spec.id) as result:
            result["status"] = (await getattr(self.client, method)(spec)).status

    async def read_flows(
        self, spec: coflow.Spec, flow_ids: list[int] | None, is_final: bool = False
    ) -> bool:
        with self.history.record_call("read", spec.id, flows=flow_ids, final=is_final) as result:
            read = await self.client.read(spec, flow_ids, use_readers=self.rng.random() < 0.3)
            digests = [(flow_id, compute_digest(view)) for flow_id, view in read.flows.items()]
            digests += self.compute_reader_digests(read.readers)
            result.update(status=read.status, digests=digests, missing=read.missing_flows)
            if read.readers and not is_final:
                self.tasks.create_task(self.reread_flows(spec, read.readers, digests))
        return "error" not in result

    def compute_reader_digests(self, readers: dict[int, coflow.FlowReader]) -> list[FlowDigest]:
        return [(key, compute_digest(read_in_parts(r, self.rng))) for key, r in readers.items()]

    async def reread_flows(
        self, spec: coflow.Spec, readers: dict[int, coflow.FlowReader], digests: list[FlowDigest]
    ) -> None:
        """Uses `readers` again after a delay, in which a release or a restart can happen."""
        await asyncio.sleep(self.rng.uniform(0, 6))
        with self.history.record_call("reread", spec.id, digests=digests) as result:
            result["digests"] = self.compute_reader_digests(readers)

    async def consume_flows(self, spec: coflow.Spec, flow_ids: list[int]) -> None:
        """Reads repeatedly, around no release, a partial release, a whole one, or both."""
        await asyncio.sleep(self.rng.choice([0, 0, self.rng.uniform(0, 6)]))
        if not await self.read_flows(spec, None):
            return
        subset = self.rng.sample(flow_ids, self.rng.randint(1, len(flow_ids)))
        sequences: list[list[list[int] | None]] = [[], [subset], [None], [subset, None]]
        for selection in self.rng.choice(sequences):
            await asyncio.sleep(self.rng.choice([0, self.rng.uniform(0, 5)]))
            with self.history.record_call("release", spec.id, flows=selection):
                await self.client.release(spec, selection)
            await self.read_flows(spec, self.rng.choice([None, subset]))
        await asyncio.sleep(self.rng.uniform(0, max(0, self.end_time - time.time())))
        await self.read_flows(spec, [self.rng.choice(flow_ids)])

    async def read_every_flow(self) -> None:
        """Reads each flow that was addressed to this host, whether it was released or not."""
        for record in sum(self.announcements, []):
            spec, plan = self.decode_announcement(record)
            addressee = self.host
            if record["kind"] == "moved" and plan.move:
                if plan.move.to_host != self.host:
                    continue
                addressee = plan.move.from_host
            for flow_id in list_received_flows(plan, addressee):
                self.tasks.create_task(self.read_flows(spec, [flow_id], is_final=True))
                await asyncio.sleep(0)

    async def run_limited_gather(self) -> None:
        choices: list[Record] = [{}, {}, {"required_reply_count": 1}, {"min_reply_count": 1}]
        hint = self.rng.choice([{}, {"expected_handler_time": HANDLER_SECONDS}])
        await self.run_gather("limited", **self.rng.choice(choices), **hint)

    async def run_gather(self, service: str = "audit", **options: Any) -> None:
        rng = self.rng
        gather_id = rng.getrandbits(48)
        replica_count = rng.randint(1, 3)
        # A host that has left remains a replica until its removal, but never the only one.
        now = time.time()
        list_hosts = self.membership.list_active_hosts
        hosts = list_hosts(now) if replica_count == 1 else self.membership.list_members(now)
        shard_count = rng.choices([1, 6, 16, 64], [2, 5, 2, 1])[0]
        shards = [rng.sample(hosts, min(replica_count, len(hosts))) for _ in range(shard_count)]
        request = rng.randbytes(rng.choices([0, 200, 50_000], [1, 8, 1])[0])
        timeout = rng.choice([0.03, 0.1, 0.3, 1.5] if service == "audit" else [0.1, 0.3, 1.5])
        options.update(service=service, shards=shards, timeout=timeout)
        with self.history.record_call(
            "gather", gather_id, request=compute_digest(request), **options
        ) as result:
            gather = self.client.gather(request=request, coflow_id=gather_id, **options)
            result["deadline"] = time.time() + timeout
            if rng.random() < 0.03:
                asyncio.get_running_loop().call_later(rng.uniform(0, 0.01), gather.cancel)
            await self.record_events(result, gather.watch())

    async def handle_request(self, request: coflow.Request) -> bytes:
        if self.rng.random() < 0.02:
            await asyncio.sleep(self.rng.uniform(0, 0.15))
        return self.create_reply(request)

    async def handle_limited_request(self, request: coflow.Request) -> bytes:
        self.busy_worker_count += 1
        try:
            if self.busy_worker_count > WORKER_COUNT:
                self.history.append_record("excess_worker", count=self.busy_worker_count)
            await asyncio.sleep(self.rng.expovariate(1 / HANDLER_SECONDS))
        finally:
            self.busy_worker_count -= 1
        if self.rng.random() < 0.002:
            raise coflow.UnavailableError("injected handler error")
        return self.create_reply(request)

    def create_reply(self, request: coflow.Request) -> bytes:
        """Returns other bytes on each run, so that a mixture of two runs matches no record."""
        size = draw_size(random.Random(f"{request.coflow_id}/{request.shard_index}")) // 4
        payload = self.rng.randbytes(size)
        self.history.append_record(
            "handler",
            id=request.coflow_id,
            shard=request.shard_index,
            request=compute_digest(request.payload),
            digest=compute_digest(payload),
        )
        return payload


def list_flows(plan: Plan) -> list[coflow.ExpectedFlow]:
    return [coflow.ExpectedFlow(*flow) for flow in enumerate(plan.receivers)]


def list_received_flows(plan: Plan, host: int) -> list[int]:
    return [flow.id for flow in list_flows(plan) if flow.receiver == host]


def run_job(options: argparse.Namespace, host: int, data_directory: Path) -> None:
    """Runs until the process is killed."""
    socket_path = data_directory.with_suffix(".sock")

    async def connect_client() -> coflow.AsyncClient:
        if host in options.embedded_hosts:
            cluster_file = data_directory.with_suffix(".toml")
            return await coflow.AsyncClient.start_embedded(
                cluster_file, host, data_directory=data_directory, socket_path=socket_path
            )
        while True:
            with contextlib.suppress(coflow.UnavailableError):
                return await coflow.AsyncClient.connect(socket_path)
            await asyncio.sleep(0.05)

    async def connect_and_run() -> None:
        client = await connect_client()
        job = Job(options, client)
        job.history.append_record("job_start")
        await job.run_forever()

    asyncio.run(connect_and_run())
