#!/usr/bin/python3
"""S3, S4, B4: a rebuild waits forever for a new holder that can send but not receive.

Host 1 sends 200 flows to host 0 and is then lost. Datagrams to host 5 are dropped, while a job on
host 5 keeps starting gathers, so its datagrams still reach host 0. Five other hosts are healthy, so
the copies must be rebuilt within host_loss_timeout (30 s) plus 2 s. After 75 s host 0 loses its
disk, and the partition ends. The control drops the datagrams from host 5 too.
"""

import random
import shutil
import threading
import time

import support

HOST_COUNT = 8
RECEIVER, SENDER, PARTITIONED_HOST = 0, 1, 5
FLOW_COUNT = 200
REPAIR_TIME = 75
CALLER_COUNT = 40
GATHER_TIMEOUT = 0.05


def start_partition(is_two_way):
    port = support.FIRST_PORT + PARTITIONED_HOST
    support.run_command("nft add table inet partition")
    support.run_command(
        "nft add chain inet partition input { type filter hook input priority 0 ; }"
    )
    for field in ["dport", "sport"] if is_two_way else ["dport"]:
        support.run_command(f"nft add rule inet partition input udp {field} {port} drop")


def read_unrepaired_count(cluster):
    lines = cluster.run_cli("metrics", host=RECEIVER).stdout.splitlines()
    return next(int(line.split()[1]) for line in lines if "unrepaired_flows" in line)


def run_gathers(cluster, stop_event):
    while not stop_event.wait(random.uniform(0, 0.02)):
        cluster.run_gather(PARTITIONED_HOST, [RECEIVER, 2, 3, 4], timeout=GATHER_TIMEOUT)


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, range(HOST_COUNT)) as cluster:
        cluster.start_daemons()
        cluster.start_echo_services()
        flows = [(index, SENDER, RECEIVER, random.randbytes(10_000)) for index in range(FLOW_COUNT)]
        spec = cluster.store_coflow(RECEIVER, flows)
        time.sleep(2)

        start_partition(is_two_way=arguments.control)
        cluster.stop_daemon(SENDER)
        stop_event = threading.Event()
        callers = [
            threading.Thread(target=run_gathers, args=(cluster, stop_event))
            for _ in range(CALLER_COUNT)
        ]
        try:
            for caller in callers:
                caller.start()
                time.sleep(GATHER_TIMEOUT / CALLER_COUNT)
            time.sleep(REPAIR_TIME)
            print(f"unrepaired_flows after {REPAIR_TIME} s: {read_unrepaired_count(cluster)}")
            cluster.stop_daemon(RECEIVER)
        finally:
            stop_event.set()
        for caller in callers:
            caller.join()

        shutil.rmtree(cluster.get_data_directory(RECEIVER))
        support.run_command("nft delete table inet partition")
        cluster.hosts.remove(SENDER)
        cluster.write_cluster_file()
        for host in cluster.hosts[1:]:
            cluster.run_cli("reload", host=host)
        cluster.start_daemon(RECEIVER)
        time.sleep(5)

        errors = []
        for flow_id, _, _, payload in flows:
            try:
                if cluster.get_client(RECEIVER).read(spec, [flow_id]).flows[flow_id] != payload:
                    errors.append(f"flow {flow_id} has other bytes")
            except cluster.coflow.DataLossError as error:
                errors.append(str(error))
        if errors:
            return True, f"{len(errors)} of {FLOW_COUNT} acknowledged flows are lost: {errors[0]}"
        return False, f"all {FLOW_COUNT} flows are readable"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
