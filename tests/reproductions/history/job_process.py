"""A job that runs calls of the public Python API, read as JSON lines from standard input.

Usage: job_process.py CONFIGURATION_JSON. Each event of a call is one JSON line on standard output,
with the time of CLOCK_MONOTONIC.
"""

import asyncio
import hashlib
import json
import os
import sys
import tempfile
import time
import zlib

import coflow

CONFIGURATION = json.loads(sys.argv[1])
PATTERN_BYTES = 65521
NONCE_BYTES = 8
# The CPU time of the job's own work, on its largest payloads and for each event. Any further CPU time
# of its event loop is the library's, and no stall.
PAYLOAD_CPU_SECONDS = 0.1
EVENT_CPU_SECONDS = 0.001
event_count = 0


def emit_event(call_id, event, **fields):
    global event_count
    event_count += 1
    record = {"call": call_id, "event": event, "time": time.monotonic(), **fields}
    sys.stdout.write(json.dumps(record) + "\n")
    sys.stdout.flush()


def generate_payload(seed, size):
    pattern = hashlib.shake_128(seed.encode()).digest(min(size, PATTERN_BYTES))
    return pattern if size <= PATTERN_BYTES else (pattern * (size // PATTERN_BYTES + 1))[:size]


def compute_digest(payload):
    return f"{len(payload)}:{zlib.crc32(payload):x}"


def encode_update(update):
    return {
        "status": update.status,
        "at_risk": update.at_risk,
        "finished_late": update.finished_late,
        "reason": update.miss_reason,
        "deadline": update.deadline,
        "is_final": update.is_final,
        "late_flows": [flow.id for flow in update.late_flows],
        "unreachable_host": update.unreachable_host,
    }


def verify_reply(seed, shard_id, size, payload):
    nonce = bytes(payload[:NONCE_BYTES])
    return payload[NONCE_BYTES:] == generate_payload(f"{seed}/{shard_id}/{nonce.hex()}", size)


class Job:
    def __init__(self, client):
        self.client = client

    async def handle_request(self, request):
        """Replies with bytes that depend on a nonce, so that a mixture of two runs is detected."""
        plan = json.loads(request.payload.rstrip(b" "))
        size, delay, error_name = plan["replies"][request.shard_index]
        emit_event(
            None,
            "handler",
            seed=plan["seed"],
            shard=request.shard_index,
            shard_id=request.shard_id,
            caller_uid=request.caller_uid,
            metadata=request.metadata.get("root"),
        )
        if "nested" in plan:
            nested = dict(plan["nested"], seed=f"{plan['seed']}/{os.urandom(4).hex()}")
            call_id = f"nested/{nested['seed']}"
            emit_event(call_id, "start", nested=nested, parent_deadline=request.deadline)
            task = asyncio.ensure_future(
                self.finish_call(call_id, self.run_gather(call_id, nested, parent=request))
            )
            await asyncio.shield(task)
        if delay:
            await asyncio.sleep(delay)
        if error_name:
            raise getattr(coflow, error_name)(f"injected {plan['seed']}/{request.shard_index}")
        nonce = os.urandom(NONCE_BYTES)
        return nonce + generate_payload(f"{plan['seed']}/{request.shard_id}/{nonce.hex()}", size)

    async def run_gather(self, call_id, plan, parent=None):
        shard_ids = [100 + 3 * index for index in range(len(plan["shards"]))]
        gather = self.client.gather(
            "load",
            plan["shards"],
            json.dumps(plan).encode().ljust(plan.get("request_size", 0)),
            parent=parent,
            shard_ids=shard_ids,
            metadata={} if parent else {"root": plan["seed"]},
            **plan["options"],
        )
        if plan.get("cancel_delay") is not None:
            asyncio.get_running_loop().call_later(plan["cancel_delay"], gather.cancel)
        replies, updates = [], []
        async for event in gather.watch():
            if isinstance(event, coflow.Reply):
                index = event.shard_index
                is_valid = event.error is None and verify_reply(
                    plan["seed"], shard_ids[index], plan["replies"][index][0], event.payload
                )
                error = event.error and f"{type(event.error).__name__}: {event.error}"
                replies.append([index, event.host, is_valid, error])
            else:
                updates.append(
                    {
                        "time": time.monotonic(),
                        "status": event.status,
                        "at_risk": event.at_risk,
                        "reason": event.miss_reason,
                        "deadline": event.deadline,
                        "reply_count": event.reply_count,
                        "absent_shards": event.absent_shards,
                    }
                )
        return {"replies": replies, "updates": updates}

    async def run_send(self, call_id, spec, call):
        payload = generate_payload(call["seed"], call["size"])
        emit_event(call_id, "start", digest=compute_digest(payload))
        if not call.get("is_file"):
            return await self.client.send(spec, call["flow"], payload, call["receiver"])
        with tempfile.NamedTemporaryFile(dir=CONFIGURATION["source_directory"]) as source:
            source.write(payload)
            source.flush()
            await self.client.send_file(spec, call["flow"], source.name, call["receiver"])
            source.truncate(0)  # Promise S3 allows any change of the source after Send.

    async def run_operation(self, call):
        client, operation, call_id = self.client, call["operation"], call["call"]
        spec = coflow.Spec(call["spec"]) if "spec" in call else None
        flows = [coflow.ExpectedFlow(*flow) for flow in call.get("flows", [])]
        options = call.get("options", {})
        if operation == "send":
            return await self.run_send(call_id, spec, call)
        emit_event(call_id, "start")
        if operation == "create_spec":
            spec = client.create_spec(call["coflow"], flows, **options)
            return {"spec": str(spec), "is_shed": spec.is_shed}
        if operation == "open":
            return await client.open(spec, flows)
        if operation in ("watch", "open_and_watch"):
            updates = (
                client.watch(spec) if operation == "watch" else client.open_and_watch(spec, flows)
            )
            async for update in updates:
                emit_event(call_id, "update", **encode_update(update))
            return encode_update(update)
        if operation in ("cancel", "get_status"):
            return encode_update(await getattr(client, operation)(spec))
        if operation == "read":
            result = await client.read(spec, call.get("flow_ids"), **options)
            payloads = {
                **result.flows,
                **{key: value.read() for key, value in result.readers.items()},
            }
            return {
                "status": result.status,
                "missing": result.missing_flows,
                "flows": [[key, compute_digest(value)] for key, value in payloads.items()],
            }
        if operation == "release":
            return await client.release(spec, call.get("flow_ids"))
        if operation == "release_lazily":
            return client.release_lazily(spec, call.get("flow_ids"))
        if operation == "move_receiver":
            return await client.move_receiver(spec, call["from_host"], call["to_host"])
        if operation in ("find_coflows", "release_coflows"):
            reports = await getattr(client, operation)(**options)
            return [
                {
                    "id": report.spec.id,
                    "owner_uid": report.spec.owner_uid,
                    "age": report.age,
                    "update": report.update and encode_update(report.update),
                }
                for report in reports
            ]
        if operation == "gather":
            return await self.run_gather(call_id, call["plan"])
        if operation == "close":
            return await client.aclose()
        raise ValueError(f"unknown operation {operation!r}")

    async def finish_call(self, call_id, awaitable):
        try:
            emit_event(call_id, "end", result=await awaitable)
        except coflow.CoflowError as error:
            emit_event(call_id, "end", error=type(error).__name__, message=str(error))
        except Exception as error:
            emit_event(call_id, "end", error="UnexpectedException", message=repr(error))


async def report_stalls():
    while True:
        start_time, cpu_time, old_count = time.monotonic(), time.thread_time(), event_count
        await asyncio.sleep(0.02)
        cpu_time += PAYLOAD_CPU_SECONDS + EVENT_CPU_SECONDS * (event_count - old_count)
        start_time += max(0, time.thread_time() - cpu_time)
        if time.monotonic() - start_time > 0.035:
            emit_event(None, "stall", start_time=start_time)


async def connect_client():
    if "embedded" in CONFIGURATION:
        return await coflow.AsyncClient.start_embedded(
            socket_path=CONFIGURATION["socket_path"], **CONFIGURATION["embedded"]
        )
    for _ in range(6000):
        try:
            return await coflow.AsyncClient.connect(CONFIGURATION["socket_path"])
        except coflow.CoflowError:
            await asyncio.sleep(0.05)
    raise TimeoutError(f"cannot connect to {CONFIGURATION['socket_path']} within 300 s")


async def main():
    if CONFIGURATION["uid"]:
        os.setuid(CONFIGURATION["uid"])
    job = Job(await connect_client())
    tasks = {asyncio.create_task(report_stalls())}
    tasks.add(asyncio.create_task(job.client.serve("load", job.handle_request)))
    emit_event(None, "ready")
    reader = asyncio.StreamReader(limit=1 << 28)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    while line := await reader.readline():
        call = json.loads(line)
        task = asyncio.create_task(job.finish_call(call["call"], job.run_operation(call)))
        tasks.add(task)
        task.add_done_callback(tasks.discard)


asyncio.run(main())
