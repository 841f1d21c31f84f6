#!/usr/bin/python3
"""S1, B1, B2, B4: a daemon that was started with `2>&-` writes its log lines into stored flows.

Three daemons start with standard error closed. Each gets SIGHUP, the documented reload, while a
flow of 256 MiB is transferred. The Send succeeds, so the Read must return the flow's bytes. The
control starts the daemons with `2>/dev/null`.
"""

import glob
import hashlib
import random
import signal
import time

import support

LEAD, SENDER, RECEIVER = 0, 1, 2
FLOW_MIB = 256
MAX_TRANSFER_COUNT = 8
RELOAD_COUNT = 3  # The number of reloads in a key rotation.
LOG_TEXT = b"event=reloaded"


def list_blobs(cluster, host):
    return glob.glob(f"{cluster.get_data_directory(host)}/blob-*")


def count_log_lines_in_blobs(cluster, host):
    line_count = 0
    for path in list_blobs(cluster, host):
        with open(path, "rb") as blob_file:
            line_count += blob_file.read().count(LOG_TEXT)
    return line_count


def check_promise(arguments):
    redirection = "2>/dev/null" if arguments.control else "2>&-"
    prefixes = dict.fromkeys(range(3), ["sh", "-c", f'exec "$@" {redirection}', "sh"])
    payload = b"".join(random.randbytes(1 << 20) for _ in range(FLOW_MIB))
    with support.Cluster(arguments.build_directory, range(3), prefixes=prefixes) as cluster:
        cluster.start_daemons()
        coflow = cluster.coflow
        # An earlier job has each daemon's lowest free descriptor, and ends before the transfer.
        earlier_clients = [coflow.Client(cluster.get_socket_path(host)) for host in cluster.hosts]
        lead, sender, receiver = map(cluster.get_client, (LEAD, SENDER, RECEIVER))
        for client in earlier_clients:
            client.close()

        for coflow_id in range(1, MAX_TRANSFER_COUNT + 1):
            flows = [coflow.ExpectedFlow(0, RECEIVER)]
            spec = lead.create_spec(coflow_id, flows, timeout=60)
            lead.open(spec, flows)
            handle = sender.send(spec, 0, payload, RECEIVER)
            support.wait_until(lambda: list_blobs(cluster, RECEIVER), 20, "the transfer", 0.005)
            for _ in range(RELOAD_COUNT):
                time.sleep(0.05)
                for daemon in cluster.daemons.values():
                    daemon.send_signal(signal.SIGHUP)
            handle.wait(70)
            counts = [count_log_lines_in_blobs(cluster, host) for host in (SENDER, RECEIVER)]
            print(f"coflow {coflow_id}: Send succeeded; log lines in the two copies: {counts}")
            try:
                received = receiver.read(spec).flows[0]
            except coflow.CoflowError as error:
                return True, f"the Read of a complete coflow raised {type(error).__name__}: {error}"
            if hashlib.sha256(received).digest() != hashlib.sha256(payload).digest():
                return True, "the Read returned other bytes"
            receiver.release(spec)
            support.wait_until(
                lambda: not any(list_blobs(cluster, host) for host in cluster.hosts), 20, "release"
            )
        return False, f"all {MAX_TRANSFER_COUNT} acknowledged flows were read intact"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
