#!/usr/bin/python3
"""docs/disk-format.md#failed-disks, O25: a disk's failure ends when it works again.

Every read of a receiver's disk stalls for 55 s (delayed by strace), and then all succeed. Within
60 s the host must complete a new coflow. --control stalls for 25 s.
"""

import subprocess
import time

import support
from support import MIB, log_step

RECEIVER, SENDER = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(seed, 2 * MIB) for seed in range(6)]
    spec = cluster.store_flows(SENDER, RECEIVER, payloads)
    cluster.require_health()

    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64"]
    command += ["-e", "inject=pread64:delay_enter=100s"]
    with subprocess.Popen([*command, "-p", str(cluster.daemons[RECEIVER].pid)]) as tracer:
        try:
            time.sleep(25 if context.arguments.control else 55)
            if tracer.poll() is not None:
                raise support.SetupError("strace could not attach to the receiver")
        finally:
            tracer.kill()

    errors = []

    def completes_coflow():
        try:
            cluster.store_flows(SENDER, RECEIVER, [b"new"], timeout=5)
        except context.coflow.CoflowError as error:
            errors.append(error)
            return False
        return True

    has_recovered = support.wait_until(completes_coflow, 60, 1)
    log_step(f"Read: {cluster.check_read(RECEIVER, spec, payloads) or 'intact'}")
    log_step(f"write_error: {cluster.get_metrics(RECEIVER)['write_error']}")
    return [] if has_recovered else [f"60 s after the stall, a coflow fails with {errors[-1]!r}"]


support.run_scenario(run_scenario, __doc__)
