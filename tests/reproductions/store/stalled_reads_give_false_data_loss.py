#!/usr/bin/python3
"""S6: a Read must not report `data_loss` for a flow whose two copies are intact on slow disks.

The reads of a flow's receiver and holder stall for 20 s, as on shared storage (delayed by strace).
No read fails, and no byte changes.
A Read may wait or fail with `unavailable`. --control delays no read.
"""

import concurrent.futures
import subprocess
import time

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def stall_reads(context, cluster, host):
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64"]
    if not context.arguments.control:
        command += ["-e", "inject=pread64:delay_enter=20s"]
    tracer = subprocess.Popen([*command, "-p", str(cluster.daemons[host].pid)])
    context.cleanups.callback(tracer.kill)
    return tracer


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 2 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    cluster.require_health()

    tracers = [stall_reads(context, cluster, host) for host in (HOLDER, RECEIVER)]
    time.sleep(18)
    if any(tracer.poll() is not None for tracer in tracers):
        raise support.SetupError("strace could not attach")
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        read = pool.submit(cluster.check_read, RECEIVER, spec, payloads)
        time.sleep(2)
        for tracer in tracers:
            tracer.kill()
        failure = read.result()
    log_step(f"Read during the stall: {failure or 'intact'}")
    time.sleep(20)
    later_failure = cluster.check_read(RECEIVER, spec, payloads)
    log_step(f"Read 20 s after the stall: {later_failure or 'intact'}")
    log_step(f"flows_lost: {cluster.get_metrics(RECEIVER)['flows_lost']}")
    violations = [f"during the stall: {failure}"] if "DataLoss" in (failure or "") else []
    return violations + ([f"after the stall: {later_failure}"] if later_failure else [])


support.run_scenario(run_scenario, __doc__)
