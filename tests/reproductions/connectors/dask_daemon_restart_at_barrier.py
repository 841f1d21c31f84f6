#!/usr/bin/python3
"""D5: a shuffle must survive a daemon restart that is shorter than reconnect_timeout (30 s).

Every worker has already connected to its daemon. The daemon of host 1 is down for 11 s, during which
the shuffle reaches its barrier. In the control, it is down for 3 s.
"""

import time

import support


def check_promise(arguments):
    import dask.dataframe
    import pandas

    import coflow.dask

    cluster = support.Cluster(arguments)
    client = support.DaskCluster(cluster).client
    coflow.dask.configure_shuffles()

    def start_shuffle(row_count):
        rows = pandas.DataFrame({"key": range(row_count)})
        return client.compute(dask.dataframe.from_pandas(rows, npartitions=12).shuffle("key"))

    start_shuffle(1000).result(60)
    outage_seconds = 3 if arguments.control else 11
    cluster.daemons[1].terminate()
    cluster.daemons[1].wait()
    future = start_shuffle(2000)
    time.sleep(outage_seconds)
    cluster.start_daemon(1)
    try:
        row_count = len(future.result(60))
    except (coflow.CoflowError, TimeoutError) as error:
        return (
            False,
            f"after a restart of {outage_seconds} s, the shuffle raised {type(error).__name__}",
        )
    return (
        row_count == 2000,
        f"after a restart of {outage_seconds} s, {row_count} of 2000 rows arrived",
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
