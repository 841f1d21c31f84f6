#!/usr/bin/python3
"""D5: after a lost worker, `itertuples` over a changed input must raise, and never mix rows.

While the client iterates over a persisted shuffle, the keys of its source change once, the client
runs another query of the frame, and a worker is killed. The control leaves out the other query, and
gets `DataLossError` as documented.
"""

import itertools
import time

import support

INPUT_COUNT = 12
ROWS_PER_INPUT = 10_000


def load_partition(input_index, seed_path):
    import numpy
    import pandas

    row_ids = numpy.arange(ROWS_PER_INPUT) + input_index * ROWS_PER_INPUT
    generator = numpy.random.default_rng([int(seed_path.read_text()), input_index])
    return pandas.DataFrame(
        {"row_id": row_ids, "key": generator.integers(0, 2**40, len(row_ids))}
    )


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    dask_cluster = support.DaskCluster(support.Cluster(arguments))
    seed_path = arguments.directory / "seed"
    seed_path.write_text("1")
    frame = dask.dataframe.from_map(
        load_partition, range(INPUT_COUNT), args=[seed_path], meta=load_partition(0, seed_path)[:0]
    )
    shuffled = frame.shuffle("key", shuffle_method="coflow")
    expected_count = INPUT_COUNT * ROWS_PER_INPUT
    persisted = shuffled.persist()
    distributed.wait(persisted, 60)
    (holders,) = dask_cluster.client.who_has(distributed.futures_of(persisted)[-1:]).values()
    rows = persisted.itertuples()
    row_ids = [row.row_id for row in itertools.islice(rows, expected_count // 3)]
    seed_path.write_text("2")
    if not arguments.control:
        distributed.wait(shuffled.partitions[:2].persist(), 60)
    time.sleep(1)
    dask_cluster.workers[dask_cluster.get_worker_names()[holders[0]]].kill()
    support.wait_until(lambda: len(dask_cluster.get_worker_names()) == 2)
    try:
        row_ids += [row.row_id for row in rows]
    except coflow.DataLossError as error:
        return True, f"the iteration raised {error!r}"
    distinct_count = len(set(row_ids))
    missing_count, duplicate_count = expected_count - distinct_count, len(row_ids) - distinct_count
    return not (missing_count or duplicate_count), (
        f"of {expected_count} rows, {missing_count} are missing and {duplicate_count} duplicated"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
