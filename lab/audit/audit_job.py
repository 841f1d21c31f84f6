"""One host's job. It uses both APIs through the public client, and records but never judges."""

import argparse
import asyncio
import contextlib
import hashlib
import json
import random
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import coflow
from audit_history import History, Record, load_records
from audit_workload import Attempt, Plan, create_plan, draw_size

# After the last arrival, the time for delayed requests, and then the time for the final reads.
SETTLE_SECONDS = 22
FINAL_READ_SECONDS = 20
STALL_PROBE_SECONDS = 0.001


def compute_digest(payload: bytes | memoryview) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


class Job:
    def __init__(self, options: argparse.Namespace, client: coflow.AsyncClient) -> None:
        self.options = options
        self.client = client
        self.host = client.host_id
        self.host_count = len(options.job_addresses)
        self.end_time = options.start_at + options.duration
        path = options.output_directory / f"host{self.host}.history"
        self.history = History(path)
        self.tasks = asyncio.TaskGroup()
        self.rng = random.Random(f"{options.seed}/{self.host}/{path.stat().st_size}")
        records = load_records(path)
        self.finished_ids = {record["id"] for record in records if record["kind"] == "finished"}
        self.specs_by_lead: list[list[Record]] = [[] for _ in range(self.host_count)]
        for record in records:
            if record["kind"] == "spec":
                self.specs_by_lead[coflow.Spec(record["spec"]).lead].append(record)
        self.subscribers: set[asyncio.StreamWriter] = set()

    async def run_forever(self) -> None:
        address, port = self.options.job_addresses[self.host]
        await asyncio.start_server(self.publish_specs, self.options.bind_address or address, port)
        await self.client.serve("audit", self.handle_request)
        async with self.tasks:
            self.tasks.create_task(self.measure_stalls())
            for lead, records in enumerate(self.specs_by_lead):
                if lead != self.host:
                    self.tasks.create_task(self.subscribe_to_specs(lead))
                for record in records:  # A restarted job repeats its unfinished work.
                    if record["id"] not in self.finished_ids:
                        self.tasks.create_task(self.run_coflow(coflow.Spec(record["spec"])))
            await asyncio.gather(
                self.generate_arrivals(self.options.gather_rate, self.run_gather),
                self.generate_arrivals(self.options.stored_rate, self.create_coflow),
            )
            await asyncio.sleep(self.end_time + SETTLE_SECONDS - time.time())
            await self.read_every_flow()

    async def measure_stalls(self) -> None:
        """Records each interval in which the job's event loop was overdue with a timer."""
        tick_time = time.time()
        while True:
            expected_time = tick_time + STALL_PROBE_SECONDS
            await asyncio.sleep(STALL_PROBE_SECONDS)
            tick_time = time.time()
            if tick_time > expected_time + STALL_PROBE_SECONDS:
                self.history.append_record("stall", start=expected_time)

    async def generate_arrivals(
        self, rate: float, run_arrival: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        await asyncio.sleep(self.options.start_at - time.time())
        while time.time() < self.end_time:
            self.tasks.create_task(run_arrival())
            await asyncio.sleep(self.rng.expovariate(rate))

    async def publish_specs(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Streams this lead's specs from the index that a subscriber names, with heartbeats."""
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError):
            first_index = int(await reader.readline())
            for record in self.specs_by_lead[self.host][first_index:]:
                writer.write(json.dumps(record).encode() + b"\n")
            self.subscribers.add(writer)
            while not writer.is_closing():
                writer.write(b"\n")
                await asyncio.sleep(0.3)
        self.subscribers.discard(writer)

    async def subscribe_to_specs(self, lead: int) -> None:
        while True:
            with contextlib.suppress(OSError):
                connection = asyncio.open_connection(*self.options.job_addresses[lead])
                reader, writer = await asyncio.wait_for(connection, 1)
                with contextlib.closing(writer):
                    writer.write(b"%d\n" % len(self.specs_by_lead[lead]))
                    while (line := await asyncio.wait_for(reader.readline(), 1)).endswith(b"\n"):
                        if line.strip():
                            record = json.loads(line)
                            self.add_spec(coflow.Spec(record["spec"]), record["deadline"])
            await asyncio.sleep(0.1)

    def add_spec(self, spec: coflow.Spec, deadline: float) -> Record:
        record = self.history.append_record("spec", id=spec.id, spec=str(spec), deadline=deadline)
        self.specs_by_lead[spec.lead].append(record)
        self.tasks.create_task(self.run_coflow(spec))
        return record

    def get_plan(self, coflow_id: int, lead: int) -> Plan:
        return create_plan(self.options.seed, coflow_id, lead, self.host_count)

    async def create_coflow(self) -> None:
        coflow_id = self.rng.getrandbits(48)
        plan = self.get_plan(coflow_id, self.host)
        with self.history.record_call(
            "create", coflow_id, receivers=plan.receivers, finish_late=plan.finish_late
        ) as result:
            spec = self.client.create_spec(
                coflow_id, list_flows(plan), timeout=plan.timeout, finish_late=plan.finish_late
            )
            result.update(deadline=time.time() + plan.timeout, timeout=plan.timeout)
            record = self.add_spec(spec, result["deadline"])
            for writer in self.subscribers:
                if not writer.is_closing():
                    writer.write(json.dumps(record).encode() + b"\n")

    async def run_coflow(self, spec: coflow.Spec) -> None:
        """Makes every request that the plan assigns to this host."""
        plan = self.get_plan(spec.id, spec.lead)
        requests = [
            self.send_attempt(spec, attempt, plan.receivers[attempt.flow_id])
            for attempt in plan.attempts
            if attempt.sender == self.host
        ]
        if self.host in (spec.lead, *plan.watchers):
            requests.append(self.watch_coflow(spec, plan))
        if self.host == spec.lead and plan.cancel_delay is not None:
            requests.append(self.query_status("cancel", spec, plan.cancel_delay))
        if self.host in plan.watchers:
            requests.append(self.query_status("get_status", spec, self.rng.uniform(0, 15)))
        if flow_ids := self.list_received_flows(plan):
            requests.append(self.consume_flows(spec, flow_ids))
        if requests:
            await asyncio.gather(*requests)
            self.history.append_record("finished", id=spec.id)

    def list_received_flows(self, plan: Plan) -> list[int]:
        return [flow.id for flow in list_flows(plan) if flow.receiver == self.host]

    async def send_attempt(self, spec: coflow.Spec, attempt: Attempt, receiver: int) -> None:
        await asyncio.sleep(attempt.delay)
        payload = random.Random(attempt.content_seed).randbytes(attempt.size)
        digest = compute_digest(payload)
        with self.history.record_call("send", spec.id, flow=attempt.flow_id, digest=digest):
            if attempt.is_file:
                with tempfile.NamedTemporaryFile() as file:
                    file.write(payload)
                    file.flush()
                    handle = self.client.send_file(spec, attempt.flow_id, file.name, receiver)
            else:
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
            read = await self.client.read(spec, flow_ids)
            digests = [(flow_id, compute_digest(view)) for flow_id, view in read.flows.items()]
            result.update(status=read.status, digests=digests, missing=read.missing_flows)
        return "error" not in result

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
        for record in sum(self.specs_by_lead, []):
            spec = coflow.Spec(record["spec"])
            for flow_id in self.list_received_flows(self.get_plan(spec.id, spec.lead)):
                self.tasks.create_task(self.read_flows(spec, [flow_id], is_final=True))
                await asyncio.sleep(0)

    async def run_gather(self) -> None:
        rng = self.rng
        gather_id = rng.getrandbits(48)
        replica_count = rng.randint(1, min(3, self.host_count))
        shard_count = rng.choices([1, 6, 16, 64], [2, 5, 2, 1])[0]
        shards = [rng.sample(range(self.host_count), replica_count) for _ in range(shard_count)]
        request = rng.randbytes(rng.choices([0, 200, 50_000], [1, 8, 1])[0])
        timeout = rng.choice([0.03, 0.1, 0.3, 1.5])
        with self.history.record_call(
            "gather", gather_id, shards=shards, request=compute_digest(request), timeout=timeout
        ) as result:
            gather = self.client.gather(
                "audit", shards, request, timeout=timeout, coflow_id=gather_id
            )
            result["deadline"] = time.time() + timeout
            if rng.random() < 0.03:
                asyncio.get_running_loop().call_later(rng.uniform(0, 0.01), gather.cancel)
            await self.record_events(result, gather.watch())

    async def handle_request(self, request: coflow.Request) -> bytes:
        """Returns other bytes on each run, so that a mixture of two runs matches no record."""
        if self.rng.random() < 0.02:
            await asyncio.sleep(self.rng.uniform(0, 0.15))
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


def run_job(options: argparse.Namespace, socket_path: str) -> None:
    """Runs until the process is killed."""

    async def connect_and_run() -> None:
        while True:
            try:
                client = await coflow.AsyncClient.connect(socket_path)
                break
            except coflow.UnavailableError:
                await asyncio.sleep(0.05)
        job = Job(options, client)
        job.history.append_record("job_start")
        await job.run_forever()

    asyncio.run(connect_and_run())
