#!/usr/bin/python3
"""docs/dask.md#failures: a query has the rows of one computation, or raises DataLossError.

The rows get a random key. An asynchronous client submits each half of the shuffle's partitions, and
then all of them, without a wait. The later graphs are large, so each query ends while the scheduler
reads the next. The control submits both halves in one query.
"""

import asyncio

import support
from dask_finished_queries_mix_computations import INPUT_COUNT, ROW_COUNT, assign_random_keys

PADDING_TASK_COUNT = 150_000


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    address = support.DaskCluster(support.Cluster(arguments)).client.scheduler.address
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame.shuffle("row_id", shuffle_method="coflow").compute()  # The workers import their modules.
    frame = frame.map_partitions(assign_random_keys).shuffle("key", shuffle_method="coflow")
    frame = frame.optimize()
    graph, keys = dict(frame.dask), frame.__dask_keys__()
    large_graph = graph | {f"padding-{index}": (abs, index) for index in range(PADDING_TASK_COUNT)}

    async def run_queries():
        async with distributed.Client(address, asynchronous=True, set_as_default=False) as client:
            futures = client.get(graph, keys if arguments.control else keys[::2], sync=False)
            futures += client.get(large_graph, keys[1::2], sync=False)
            return await client.gather(client.get(large_graph, keys, sync=False))

    try:
        partitions = asyncio.run(run_queries())
    except coflow.DataLossError as error:
        return not arguments.control, f"the computation raised {error!r}"
    missing_count = ROW_COUNT - len({row_id for rows in partitions for row_id in rows.row_id})
    return missing_count == 0, f"of {ROW_COUNT} rows, {missing_count} are missing"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
