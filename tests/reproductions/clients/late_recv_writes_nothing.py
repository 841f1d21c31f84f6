#!/usr/bin/python3
"""L7, L10: `recv` of a coflow that finished late writes no flow, with the exit status of a success.

The receiver's daemon dies while `recv` verifies the flow, and stays down for `reconnect_timeout`.
`recv` learns `finished_late` from a separate listing, and ignores its failure. It writes nothing and
exits with 3, as it does after writing every flow. The control leaves the daemon running.
"""

import pathlib
import signal
import time

import support

FLOW_BYTES = 300 << 20


def run_scenario(cluster, is_control):
    with open(cluster.directory / "source", "wb") as file:
        file.truncate(FLOW_BYTES)
    options = ["--flow", "0:host1", "--finish-late", "--timeout", "1100ms"]
    spec = cluster.run_cli(0, "open", *options).stdout.strip()
    time.sleep(1.2)
    sent = cluster.run_cli(2, "send", spec, 0, "source", "--to", "host1")
    support.require(sent.returncode == 0, support.describe_result(sent))
    recv = cluster.start_cli(1, "recv", spec, "-o", "output")
    if not is_control:
        maps = pathlib.Path(f"/proc/{recv.pid}/maps")
        data_directory = str(cluster.get_data_directory(1))
        is_verifying = support.wait_until(lambda: data_directory in maps.read_text(), 10, 0.001)
        support.require(is_verifying, "recv did not map the flow")
        cluster.stop_host(1, signal.SIGKILL)
    result = support.finish_process(recv)
    if result.returncode in (0, 3) and not (cluster.directory / "output/flow-0").exists():
        return [f"recv wrote no flow; {support.describe_result(result)}"]
    return []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
