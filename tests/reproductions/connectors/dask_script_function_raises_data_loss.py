#!/usr/bin/python3
"""D5: after the loss of a worker, a shuffle of a deterministic input must restart and finish.

One column holds a function of the job's script, which reads a global set of strings. The client
consumes each output as it completes and drops its future. A worker is killed after half of them.
In the control, the function reads a list.
"""

import time

import support

INPUT_COUNT = 12
OUTPUT_COUNT = 24
ROWS_PER_INPUT = 200
TAG_LIST = ["blue", "green", "red", "black", "white"]
TAG_SET = set(TAG_LIST)


def is_in_list(tag):
    return tag in TAG_LIST


def is_in_set(tag):
    return tag in TAG_SET


def load_partition(input_index, rule):
    import pandas

    row_ids = range(input_index * ROWS_PER_INPUT, (input_index + 1) * ROWS_PER_INPUT)
    return pandas.DataFrame({"row_id": row_ids, "rule": [rule] * len(row_ids)})


def process_partition(partition):
    time.sleep(0.5)
    return partition


def check_promise(arguments):
    import dask.dataframe
    import distributed

    import coflow.dask

    dask_cluster = support.DaskCluster(support.Cluster(arguments), thread_count=1)
    dask.config.set({"dataframe.convert-string": False})
    rule = is_in_list if arguments.control else is_in_set
    meta = load_partition(0, rule)[:0]
    frame = dask.dataframe.from_map(load_partition, range(INPUT_COUNT), args=[rule], meta=meta)
    shuffled = frame.shuffle("row_id", npartitions=OUTPUT_COUNT, shuffle_method="coflow")
    partitions = shuffled.map_partitions(process_partition, meta=meta).to_delayed()
    row_ids = []
    try:
        futures = distributed.as_completed(dask_cluster.client.compute(partitions))
        for index, future in enumerate(futures):
            row_ids += future.result(90).row_id.tolist()
            future.release()
            if index == OUTPUT_COUNT // 2:
                dask_cluster.workers["worker1"].kill()
    except coflow.CoflowError as error:
        return False, f"after {len(row_ids)} rows, the computation raised {error!r}"
    is_exact = sorted(row_ids) == list(range(INPUT_COUNT * ROWS_PER_INPUT))
    return is_exact, f"the client got {len(row_ids)} rows, of which {len(set(row_ids))} differ"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
