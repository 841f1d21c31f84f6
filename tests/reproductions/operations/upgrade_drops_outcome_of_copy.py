#!/usr/bin/python3
"""O12, B4: an upgrade from 0.3.0 loses the success of a coflow whose receiver was down.

On 0.3.0 (--old-build-directory), host 1 syncs its flow and is stopped. The coflow completes, and
after retry_period only the sender's copy records that. All hosts then start the new release. With
--control, host 1 first returns on 0.3.0, where it learns of the success from the sender.
"""

import subprocess
import time
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(5)
LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3


def check_upgrade(cluster, options):
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.old_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    spec = cluster.run_command(
        LEAD,
        "open",
        "--id",
        1,
        "--timeout",
        "3s",
        "--flow",
        f"0:{RECEIVER}",
        "--flow",
        f"1:{OTHER_RECEIVER}",
    ).stdout.strip()

    def start_send(flow_id, receiver):
        process = subprocess.Popen(
            cluster.make_command(SENDER, "send", spec, flow_id, "--to", receiver),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        process.stdin.write(b"payload")
        process.stdin.close()
        return process

    first_send = start_send(0, RECEIVER)
    time.sleep(1)
    cluster.stop_host(RECEIVER)
    require_condition(start_send(1, OTHER_RECEIVER).wait(30) == 0, "the coflow did not complete")
    time.sleep(72)
    first_send.wait(10)
    if options.control:
        cluster.start_host(RECEIVER)
        time.sleep(3)
        result = cluster.run_command(
            RECEIVER, "recv", spec, "--keep", "-o", cluster.directory / "out"
        )
        print("recv on 0.3.0 exits with", result.returncode)
    for host in list(cluster.processes):
        cluster.stop_host(host)

    cluster.build_directory = new_build_directory
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    time.sleep(3)
    if error := cluster.check_flow(RECEIVER, coflow.Spec(spec), b"payload"):
        return f"the flow of a complete coflow cannot be read: {error}"
    return None


run_scenario(
    check_upgrade,
    __doc__,
    add_options=lambda parser: parser.add_argument(
        "--old-build-directory", type=Path, help="a build of 0.3.0"
    ),
)
