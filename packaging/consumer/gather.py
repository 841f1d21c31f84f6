"""Runs a gather with an installed Python package; see check-install.sh.

Usage: gather.py AGGREGATOR_SOCKET SHARD_SOCKET...
"""

import sys

import coflow

aggregator, *shards = (coflow.Client(socket_path) for socket_path in sys.argv[1:])
for shard in shards:
    shard.serve("upper", lambda request: bytes(request.payload).upper())
replies = aggregator.gather("upper", [shard.host_id for shard in shards], b"query", timeout=30)
reply_count = sum(reply.payload == b"QUERY" for reply in replies)
print(f"{reply_count} of {len(shards)} shards replied")
