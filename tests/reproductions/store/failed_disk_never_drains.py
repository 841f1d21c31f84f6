#!/usr/bin/python3
"""O1, O5: a host whose disk has failed can be drained, and its gauges return to 0.

Host 1 of six is a witness, holds a second copy and has led a coflow. Its file system is shut down
under its daemon. --control leaves the file system running.
"""

import subprocess
import time

from support import MIB, Cluster, Context, run_scenario


def check_drain(context: Context) -> list[str]:
    cluster = Cluster(context, 6)
    disk = cluster.create_disk(1, "ext4", 200 * MIB)
    cluster.start_hosts()
    spec = cluster.store_flows(1, 0, [b"payload"], lead=1)
    cluster.require_health()
    if not context.arguments.control:
        disk.shut_down()
    time.sleep(15)
    violations = []
    if not cluster.wait_for_health(30):
        violations.append(f"the gauges are {cluster.get_health_gauges()}")
    command = [cluster.cli_path, "drain", "-t", "30s", "-s", cluster.get_socket_path(1)]
    drained = subprocess.run(command, capture_output=True, text=True)
    if drained.returncode:
        violations.append(drained.stdout.strip())
    cluster.kill_host(1)
    cluster.replace_disk(0)
    if error := cluster.check_read(0, spec, [b"payload"]):
        violations.append(f"the Read failed: {error}")
    return violations


run_scenario(check_drain, __doc__)
