#!/usr/bin/python3
"""docs/dask.md#failures: after a worker's loss, a future gets a new result or DataLossError.

The rows get a random key. The client keeps the length of each output, and then computes all outputs
but the first. Its query of all outputs is rejected, as documented. A worker with another length is
then killed. All lengths are released, and the first stays "lost", because its dependency has an
error. The control omits the rejected query.
"""

import time

import support

INPUT_COUNT = 4
ROW_COUNT = 6000
TIMEOUT_SECONDS = 20


def assign_random_keys(partition):
    import numpy

    return partition.assign(key=numpy.random.default_rng().integers(0, 2**40, len(partition)))


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask  # noqa: F401

    cluster = support.DaskCluster(support.Cluster(arguments), worker_hosts=(0, 1))
    client = cluster.client
    frame = dask.dataframe.from_dict({"row_id": range(ROW_COUNT)}, npartitions=INPUT_COUNT)
    frame = frame.map_partitions(assign_random_keys)
    outputs = frame.shuffle("key", shuffle_method="coflow").to_delayed()
    lengths = client.compute(list(map(dask.delayed(len), outputs)))
    client.gather(lengths)
    time.sleep(1)
    kept_futures = client.compute(outputs[1:])
    distributed.wait(kept_futures, 30)
    if not arguments.control:
        rejected_futures = client.compute(outputs)
        assert rejected_futures[0].exception(30)
    holders = [client.who_has([length])[length.key][0] for length in lengths]
    (other_holder,) = set(holders) - {holders[0]}
    cluster.workers[cluster.get_worker_names()[other_holder]].kill()
    time.sleep(2)
    try:
        support.wait_until(lambda: lengths[0].status in ("finished", "error"), TIMEOUT_SECONDS)
    except TimeoutError:
        return False, f"the future is {lengths[0].status} after {TIMEOUT_SECONDS} s"
    return True, f"the future's status is {lengths[0].status}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
