#!/usr/bin/python3
"""O4, O21, O25: a stalled disk on a host with no role in a coflow makes that coflow miss.

Host 0 leads a coflow and sends all its flows to itself, so other hosts get the second copies. The
file system of host 5 is frozen; its daemon keeps running. Six other hosts could take the copies, so
the coflow must complete within its 60 s. The control also kills the daemon of host 5.
"""

import random
import time

import support

HOST_COUNT = 8
STALLED_HOST = 5
FLOW_COUNT = 48
FLOW_BYTES = 2 << 20
COFLOW_TIMEOUT = 60


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, range(HOST_COUNT)) as cluster:
        data_directory = cluster.mount_data_directory(STALLED_HOST)
        cluster.start_daemons()
        flows = [(flow_id, 0, 0, random.randbytes(FLOW_BYTES)) for flow_id in range(FLOW_COUNT)]
        cluster.get_client(0).release(cluster.store_coflow(0, flows, COFLOW_TIMEOUT))
        time.sleep(8)  # Until the logs have no pending write.
        if arguments.control:
            cluster.stop_daemon(STALLED_HOST)
        support.run_command(f"fsfreeze --freeze {data_directory}")
        try:
            start_time = time.monotonic()
            spec = cluster.store_coflow(0, flows, COFLOW_TIMEOUT)
            duration = time.monotonic() - start_time
            return not cluster.verify_coflow(spec, flows), f"complete after {duration:.1f} s"
        except cluster.coflow.MissedError as error:
            is_logged = "store_failing" in cluster.read_daemon_log(STALLED_HOST)
            print(f"host {STALLED_HOST} has logged store_failing: {is_logged}")
            metrics = cluster.run_cli("metrics", host=STALLED_HOST).stdout.splitlines()
            print(*(line for line in metrics if "is_failing" in line and line[0] != "#"))
            return True, f"{error}, after {time.monotonic() - start_time:.0f} s"
        finally:
            support.run_command(f"fsfreeze --unfreeze {data_directory}")


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
