"""A synthetic index. Each version has other scores and other texts for the same documents."""

import functools
import zlib
from collections.abc import Iterable
from typing import Any

DOCUMENTS_PER_SHARD = 20
HIT_COUNT = 10


def get_shard_id(document: int) -> int:
    return document // DOCUMENTS_PER_SHARD


def get_text(version: str, document: int) -> str:
    return f"document {document} in {version}"


def merge_results(results: Iterable[dict[str, Any]]) -> dict[str, Any]:
    """`score_sum` differs if any shard is omitted or repeated, even one without a best hit."""
    results = list(results)
    hits = sorted((hit for result in results for hit in result["hits"]), reverse=True)
    return {"hits": hits[:HIT_COUNT], "score_sum": sum(result["score_sum"] for result in results)}


@functools.cache
def search_documents(version: str, query: str, documents: range) -> dict[str, Any]:
    hits = [[zlib.crc32(f"{version} {query} {index}".encode()), index] for index in documents]
    return {"hits": sorted(hits, reverse=True)[:HIT_COUNT], "score_sum": sum(s for s, _ in hits)}


def search_shards(version: str, query: str, first_id: int, count: int = 1) -> dict[str, Any]:
    """Searches consecutive shards as a single index."""
    documents = range(first_id * DOCUMENTS_PER_SHARD, (first_id + count) * DOCUMENTS_PER_SHARD)
    return search_documents(version, query, documents)
