#!/usr/bin/python3
"""D1: a repeated query raises RuntimeError once the main thread has ended.

A job does its work in a thread that it does not join. The thread persists a frame of which it
already has futures. The client's check of that query needs a ThreadPoolExecutor, which Python
refuses from the end of the main thread on. The control joins the thread.
"""

import subprocess
import sys

import support

JOB_SOURCE = """
import sys, threading, time
import dask.dataframe, distributed
import coflow.dask

def count_rows():
    time.sleep(1)
    print(len(frame.persist().compute()))

client = distributed.Client(sys.argv[1])
frame = dask.dataframe.from_dict({"key": range(100)}, npartitions=4)
frame = frame.shuffle("key", shuffle_method="coflow")
persisted = frame.persist()
persisted.compute()
thread = threading.Thread(target=count_rows)
thread.start()
if sys.argv[2] == "True":
    thread.join()
"""


def check_promise(arguments):
    cluster = support.DaskCluster(support.Cluster(arguments), worker_hosts=(0, 1))
    command = [sys.executable, "-c", JOB_SOURCE, cluster.address, str(arguments.control)]
    job = subprocess.run(command, capture_output=True, text=True, timeout=90)
    errors = [line for line in job.stderr.splitlines() if "Error:" in line]
    return job.stdout.strip() == "100", f"the job printed {job.stdout!r}, with the errors {errors}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__, uses_dask=True)
