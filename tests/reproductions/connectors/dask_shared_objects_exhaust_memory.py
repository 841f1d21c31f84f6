#!/usr/bin/python3
"""D1: a shuffle delivers the rows of any picklable dtype.

There is no fault. Each of 40,000 rows refers to one of four `bytes` objects of 400 KB, as after a
join with a small table of images or models. An input partition takes 2 MB. Each worker has 3 GB of
memory. In the control, the objects have 400 bytes.
"""

import resource
import time

import support

INPUT_COUNT = 2
ROWS_PER_INPUT = 20_000
OBJECT_COUNT = 4
MEMORY_LIMIT_BYTES = 3 << 30


def load_partition(input_index, object_size):
    import pandas

    images = [bytes([index]) * object_size for index in range(OBJECT_COUNT)]
    row_ids = range(input_index * ROWS_PER_INPUT, (input_index + 1) * ROWS_PER_INPUT)
    column = pandas.Series([images[row_id % OBJECT_COUNT] for row_id in row_ids], dtype=object)
    return pandas.DataFrame({"row_id": row_ids, "image": column})


def count_rows(partition):
    import pandas

    return pandas.Series([sum(len(image) > 0 for image in partition.image)])


def get_peak_memory():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


def check_promise(arguments):
    import dask.dataframe

    import coflow.dask  # noqa: F401

    dask.config.set({"dataframe.convert-string": False})
    client = support.DaskCluster(support.Cluster(arguments, 2), (0, 1), thread_count=1).client
    client.run(resource.setrlimit, resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES,) * 2)
    object_size = 400 if arguments.control else 400_000
    frame = dask.dataframe.from_map(
        load_partition, range(INPUT_COUNT), args=[object_size], meta=load_partition(0, 1)[:0]
    )
    shuffled = frame.shuffle("row_id", shuffle_method="coflow")
    start_time = time.monotonic()
    try:
        counts = shuffled.map_partitions(count_rows, meta=(None, "int64"))
        result = client.compute(counts.sum()).result(100)
    except Exception as error:
        result = repr(error)
    peak_memory = max(client.run(get_peak_memory).values())
    return result == INPUT_COUNT * ROWS_PER_INPUT, (
        f"the result is {result} after {time.monotonic() - start_time:.0f} s; "
        f"a worker's peak memory is {peak_memory} MiB"
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
