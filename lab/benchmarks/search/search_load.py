"""The roots of run_search.py, which compare each query's result with that of a single index."""

import collections
import json
import random
import threading
import time
from typing import Any

import search_index
from search_fleet import get_zone

import coflow

QUERIES = [f"query {index}" for index in range(30)]
QUERY_WEIGHTS = [1 / (1 + index) for index in range(len(QUERIES))]


class QueryFailure(Exception):
    """The query has no result, or one that says which shards it lacks."""


class WrongResult(Exception):
    """The query has a result that no single version of the index gives."""


def collect_replies(gather: coflow.Gather) -> tuple[list[coflow.Reply], coflow.GatherUpdate]:
    replies = list(gather)
    update = gather.wait()
    if update.status != coflow.Status.COMPLETE:
        raise QueryFailure(
            update.miss_reason, [str(reply.error) for reply in replies if reply.error]
        )
    return replies, update


class Load:
    """`counts` has the outcomes and the replies since the last call of `take_counts`."""

    def __init__(self, shard_count: int, partition_count: int, timeout: float) -> None:
        self._shard_count = shard_count
        self._partition_count = partition_count
        self._timeout = timeout
        self._lock = threading.Lock()
        self._counts: collections.Counter[str] = collections.Counter()
        self._is_stopped = threading.Event()
        self._threads: list[threading.Thread] = []
        self.examples: list[str] = []

    def start_root(self, client: coflow.Client, queries_per_second: float, seed: int) -> None:
        arguments = client, queries_per_second, random.Random(seed)
        self._threads.append(threading.Thread(target=self._run_root, args=arguments))
        self._threads[-1].start()

    def close(self) -> None:
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def take_counts(self) -> collections.Counter[str]:
        with self._lock:
            counts, self._counts = self._counts, collections.Counter()
        return counts

    def wait_for_queries(self, count: int) -> None:
        end_count = self._counts["queries"] + count
        while self._counts["queries"] < end_count:
            if not all(thread.is_alive() for thread in self._threads):
                raise RuntimeError("a root has raised an exception")
            time.sleep(0.01)

    def _run_root(self, client: coflow.Client, rate: float, generator: random.Random) -> None:
        next_time = time.monotonic()
        while not self._is_stopped.wait(next_time - time.monotonic()):
            next_time = max(next_time + generator.expovariate(rate), time.monotonic() - 0.1)
            counts = collections.Counter(queries=1)
            try:
                self._run_query(client, generator.choices(QUERIES, QUERY_WEIGHTS)[0], counts)
            except (QueryFailure, WrongResult, coflow.CoflowError) as error:
                counts["wrong" if isinstance(error, WrongResult) else "failed"] += 1
                self.examples.append(repr(error)[:500])
            with self._lock:
                self._counts += counts

    def _run_query(self, client: coflow.Client, query: str, counts: dict[str, int]) -> None:
        request = json.dumps({"query": query}).encode()
        partitions = range(self._partition_count)
        replies, update = collect_replies(
            client.gather("aggregate", request=request, shard_ids=partitions, timeout=self._timeout)
        )
        results = [json.loads(reply.payload) for reply in replies]
        hosts = {int(id): host for result in results for id, host in result["hosts"].items()}
        self._check_ranking(query, update.version, results)
        hits = search_index.merge_results(results)["hits"]
        self._fetch(client, update.version, [document for _, document in hits], hosts)
        counts[update.version] += 1
        reply_hosts = [*hosts.values(), *(reply.host for reply in replies)]
        counts["replies"] += len(reply_hosts)
        zone = get_zone(client.host_id)
        counts["zone_replies"] += sum(get_zone(host) == zone for host in reply_hosts)

    def _check_ranking(self, query: str, version: str, results: list[dict[str, Any]]) -> None:
        absent_ids = {id for result in results for id in result["absent"]}
        expected = search_index.search_shards(version, query, 0, self._shard_count)
        if absent_ids:
            present_ids = set(range(self._shard_count)) - absent_ids
            expected = search_index.merge_results(
                search_index.search_shards(version, query, id) for id in present_ids
            )
        if search_index.merge_results(results) != expected:
            raise WrongResult(f"the ranking of {query!r} is not that of {version!r}")
        if absent_ids:
            raise QueryFailure(sorted(absent_ids), [e for r in results for e in r["errors"]])

    def _fetch(
        self, client: coflow.Client, version: str, documents: list[int], hosts: dict[int, int]
    ) -> None:
        by_shard = collections.defaultdict(list)
        for document in documents:
            by_shard[search_index.get_shard_id(document)].append(document)
        gather = client.gather(
            "search",
            shard_ids=by_shard,
            shard_requests=[json.dumps({"fetch": ids}).encode() for ids in by_shard.values()],
            version=version,
            preferred_hosts=[hosts[id] for id in by_shard],
            timeout=self._timeout,
        )
        texts = {}
        for reply in collect_replies(gather)[0]:
            texts |= json.loads(reply.payload)["texts"]
        if texts != {str(index): search_index.get_text(version, index) for index in documents}:
            raise WrongResult(f"the fetched texts are not those of {version!r}: {texts}")
