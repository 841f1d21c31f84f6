"""Chooses the number of a run's buckets, their workers and the order of their transfers."""

import collections
import heapq

# More buckets balance skewed keys better, and let a worker process one while the next arrives.
_BUCKETS_PER_WORKER = 8
# Below this size, the fixed cost of a segment, which each input pays for each bucket, dominates.
_MIN_SEGMENT_BYTES = 16 << 10
# Each bucket takes a descriptor for each worker at the sender's daemon.
_MAX_BUCKET_COUNT = 1024


def choose_bucket_count(output_count: int, worker_count: int, input_size: int | None) -> int:
    """`input_size` is the number of bytes in one input partition, or None to disregard it."""
    bucket_count = worker_count * _BUCKETS_PER_WORKER
    if input_size is not None and input_size < bucket_count * _MIN_SEGMENT_BYTES:
        bucket_count = worker_count
    return min(bucket_count, output_count, _MAX_BUCKET_COUNT)


def assign_buckets(bucket_sizes: list[int], workers: list[str]) -> tuple[str, ...]:
    """Gives each bucket, from the largest to the smallest, to the worker with the fewest bytes."""
    loads = [(0, 0, index) for index in range(len(workers))]
    receivers = [""] * len(bucket_sizes)
    for bucket, size in sorted(enumerate(bucket_sizes), key=lambda item: -item[1]):
        byte_count, bucket_count, index = loads[0]
        receivers[bucket] = workers[index]
        heapq.heapreplace(loads, (byte_count + size, bucket_count + 1, index))
    return tuple(receivers)


def interleave_buckets(buckets: list[int], receivers: tuple[str, ...]) -> list[int]:
    """Orders `buckets` so that every worker gets its first before any gets its second."""
    counts: collections.Counter[str] = collections.Counter()
    rank_by_bucket = {}
    for bucket in buckets:
        rank_by_bucket[bucket] = counts[receivers[bucket]]
        counts[receivers[bucket]] += 1
    return sorted(buckets, key=rank_by_bucket.__getitem__)
