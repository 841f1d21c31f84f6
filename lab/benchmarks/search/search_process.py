"""A shard or an aggregator of run_search.py.

Usage: search_process.py shard|aggregator SOCKET OPTIONS_JSON

It prints "ready" once it is registered. A shard then applies each line of stdin, a JSON object, as
an update, and prints "ready" again. At the end of stdin, either stops gracefully.
"""

import asyncio
import json
import sys
from typing import Any

import search_index

import coflow


def run_shard(socket_path: str, options: dict[str, Any]) -> None:
    """It answers from its own version and shards, whatever the request says about them."""
    version = options["version"]
    loaded_ids = set(options["shard_ids"])

    def handle_request(request: coflow.Request) -> bytes:
        if request.shard_id not in loaded_ids or request.version != version:
            return json.dumps({"hits": [], "score_sum": -1, "texts": {}}).encode()
        message = json.loads(request.payload)
        if "query" in message:
            result = search_index.search_shards(version, message["query"], request.shard_id)
        else:
            texts = {index: search_index.get_text(version, index) for index in message["fetch"]}
            result = {"texts": texts}
        return json.dumps(result).encode()

    with coflow.Client(socket_path) as client:
        client.serve("search", handle_request, **options)
        print("ready", flush=True)
        for line in sys.stdin:
            update = json.loads(line)
            loaded_ids.update(update.get("shard_ids", ()))
            client.update_service("search", **update)
            loaded_ids.intersection_update(update.get("shard_ids", loaded_ids))
            print("ready", flush=True)


async def run_aggregator(socket_path: str, options: dict[str, Any]) -> None:
    shard_ids = options["searched_ids"]

    async def handle_request(request: coflow.Request) -> bytes:
        gather = client.gather("search", (), request.payload, shard_ids=shard_ids, parent=request)
        replies = [reply async for reply in gather]
        update = await gather
        result = search_index.merge_results(
            json.loads(reply.payload) for reply in replies if not reply.error
        )
        result["hosts"] = {shard_ids[reply.shard_index]: reply.host for reply in replies}
        result["absent"] = [shard_ids[index] for index in update.absent_shards]
        result["errors"] = [str(reply.error) for reply in replies if reply.error]
        return json.dumps(result).encode()

    async with await coflow.AsyncClient.connect(socket_path) as client:
        await client.serve("aggregate", handle_request, shard_ids=options["shard_ids"])
        print("ready", flush=True)
        await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    role, socket_argument, options_text = sys.argv[1:]
    if role == "shard":
        run_shard(socket_argument, json.loads(options_text))
    else:
        asyncio.run(run_aggregator(socket_argument, json.loads(options_text)))
