#!/usr/bin/python3
"""`import coflow.dask` changes `Queue.put` and `Variable.set` in a program without any shuffle.

With `timeout=0` they always raise TimeoutError for a finished future, although the queue is empty.
In an asynchronous client, an end marker overtakes the futures whose `put`s were started before it,
so a consumer that stops at the marker gets no result. The control does not import coflow.dask.
"""

import asyncio
import importlib

import support

FUTURE_COUNT = 6


async def count_futures_before_marker(address):
    import distributed

    async with distributed.Client(address, asynchronous=True, set_as_default=False) as client:
        queue = await distributed.Queue("results", client)
        futures = client.map(abs, range(FUTURE_COUNT))
        await client.gather(futures)
        await asyncio.gather(*map(queue.put, [*futures, "end"]))
        return (await queue.get(batch=True)).index("end")


def check_promise(arguments):
    import distributed

    if not arguments.control:
        importlib.import_module("coflow.dask")
    cluster = support.DaskCluster(support.Cluster(arguments))
    future = cluster.client.submit(abs, -1)
    future.result(60)
    violations = []
    for method in distributed.Queue("queue").put, distributed.Variable("variable").set:
        try:
            method(future, timeout=0)
        except TimeoutError:
            violations.append(f"{method.__qualname__} raised TimeoutError")
    if asyncio.run(count_futures_before_marker(cluster.address)) == 0:
        violations.append(f"the end marker overtook all {FUTURE_COUNT} futures")
    return not violations, "; ".join(violations) or "both behave as in Dask"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
