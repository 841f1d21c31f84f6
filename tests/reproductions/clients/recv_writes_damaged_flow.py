#!/usr/bin/python3
"""B2, B4, L5: `coflow recv` writes unverified bytes, exits with 0 and releases the intact copy.

`recv` verifies all flows first, and reads each from the node's file again to write it. One sector
of the last flow's file is damaged while `recv` writes the first flow. The control damages the same
sector before `recv` starts.
"""

import os
import time

from support import describe_result, finish_process, require, run_reproduction, wait_until

FLOW_SIZES = [200 << 20, 8 << 20]


def damage_sector(path):
    with open(path, "r+b") as file:
        file.seek(1 << 20)
        file.write(bytes(512))


def run_scenario(cluster, is_control):
    payloads = [os.urandom(size) for size in FLOW_SIZES]
    with cluster.connect_client(0) as lead, cluster.connect_client(1) as sender:
        spec = lead.create_spec(1, [0, 1], timeout=60)
        lead.open(spec, [0, 1])
        for handle in [sender.send(spec, *item) for item in enumerate(payloads)]:
            handle.wait(60)
        paths = [
            path
            for path in cluster.get_data_directory(0).rglob("*")
            if path.is_file()
            and path.stat().st_size == FLOW_SIZES[1]
            and path.read_bytes() == payloads[1]
        ]
        require(len(paths) == 1, f"expected one file of flow 1, found {paths}")
        if is_control:
            damage_sector(paths[0])
        output_directory = cluster.directory / "output"
        process = cluster.start_cli(0, "recv", spec, "-o", output_directory)
        if not is_control:
            is_writing = wait_until(lambda: list(output_directory.glob(".coflow-*")), 30, 0.001)
            require(is_writing, "recv created no temporary file")
            damage_sector(paths[0])
            require(not (output_directory / "flow-0").exists(), "the damage came too late")
        result = finish_process(process)
        print(describe_result(result))
        if result.returncode != 0:
            result = cluster.run_cli(0, "recv", spec, "-o", output_directory)
            print("repeated:", describe_result(result))
        if result.returncode != 0:
            return [f"a repeated recv exited with {result.returncode}"]
        if (output_directory / "flow-1").read_bytes() == payloads[1]:
            return []
        time.sleep(1)
        print("second recv:", describe_result(cluster.run_cli(0, "recv", spec, "-o", "second")))
        return [
            "recv exited with 0 and released the flows, but flow-1 has bytes that were not sent"
        ]


run_reproduction(run_scenario, __doc__)
