#!/usr/bin/python3
"""A21, S6: a Read must not report data_loss while the second copy of its flow is intact.

One byte of the receiver's blob is damaged. The receiver's daemon is killed and restarted while the
job verifies the blob. The control damages the blob without the restart.
"""

import concurrent.futures
import pathlib
import time

import support

FLOW_BYTES = 512 << 20


def run_scenario(cluster, is_control):
    import coflow

    client = cluster.connect_client(0)
    spec = client.create_spec(1, [0], timeout=100)
    client.open(spec, [0])
    cluster.connect_client(1).send(spec, 0, bytes(FLOW_BYTES)).wait(100)
    paths = cluster.get_data_directory(0).rglob("*")
    (blob_path,) = [path for path in paths if path.stat().st_size == FLOW_BYTES]
    with open(blob_path, "r+b") as blob:
        blob.seek(FLOW_BYTES // 2)
        blob.write(b"x")

    def is_blob_mapped():
        return str(blob_path) in pathlib.Path("/proc/self/maps").read_text()

    read = concurrent.futures.ThreadPoolExecutor().submit(client.read, spec)
    support.require(support.wait_until(is_blob_mapped, 10, 0.001), "the job mapped no blob")
    if not is_control:
        time.sleep(0.01)
        cluster.stop_host(0)
        time.sleep(2)
        cluster.start_host(0)
    try:
        is_equal = read.result(100).flows[0] == bytes(FLOW_BYTES)
        return [] if is_equal else ["the Read returned other bytes"]
    except coflow.DataLossError as error:
        support.require(client.read(spec).flows[0] == bytes(FLOW_BYTES), "no copy is intact")
        return [f"the Read raised {error!r}, and a second Read returned the intact flow"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
