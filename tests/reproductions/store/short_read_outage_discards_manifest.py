#!/usr/bin/python3
"""S3: a brief read outage during a start must not erase the last, intact manifest (K404).

Both hosts of a cluster stop, and host 1 loses its disk. When host 0 starts, four consecutive reads
of a manifest fail with EIO (injected by strace); its bytes on the disk are intact, and so is the
flow. Host 0 then restarts without errors. --control injects no error.
"""

import re
import shutil
import signal
import time

import support
from support import log_step

RECEIVER, SENDER = 0, 1
RECEIVER_FACTS_KIND = 7


def start_traced_host(cluster, trace_path, *options):
    prefix = ["strace", "-D", "-qq", "-s", "0", "-o", trace_path, "-e", "trace=pread64", *options]
    cluster.start_host(RECEIVER, prefix)


def run_scenario(context):
    cluster = support.Cluster(context, 2)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 50_000)]
    spec = cluster.store_flows(SENDER, RECEIVER, payloads)
    time.sleep(8)
    cluster.require_health()
    for host in (SENDER, RECEIVER):
        cluster.kill_host(host, signal.SIGTERM)
    shutil.rmtree(cluster.get_data_directory(SENDER))

    # A start on a copy of the directory shows which read is that of the manifest.
    directory = cluster.get_data_directory(RECEIVER)
    entries = [
        entry
        for path in support.list_segments(directory)
        for entry in support.list_payload_entries(path)
    ]
    entry = [entry for entry in entries if entry.group_kind == RECEIVER_FACTS_KIND][-1]
    original, trace_path = directory.with_name("original"), context.directory / "trace"
    directory.rename(original)
    shutil.copytree(original, directory)
    start_traced_host(cluster, trace_path)
    cluster.kill_host(RECEIVER)
    time.sleep(0.5)
    shutil.rmtree(directory)
    original.rename(directory)
    reads = re.findall(r"(\d+), (\d+)\) += ", trace_path.read_text())
    read_number = reads.index((str(entry.payload_size + 8), str(entry.payload_offset))) + 1

    injection = ["-e", f"inject=pread64:error=EIO:when={read_number}..{read_number + 3}"]
    try:
        start_traced_host(cluster, trace_path, *([] if context.arguments.control else injection))
    except support.SetupError as error:
        if context.arguments.control or "cannot read" not in str(error):
            raise
        log_step("the daemon refused to start")
    time.sleep(2)
    cluster.kill_host(RECEIVER, signal.SIGTERM)
    time.sleep(0.5)
    error_count = trace_path.read_text().count("INJECTED")
    log_step(f"{error_count} reads failed")
    cluster.start_hosts()
    failure = cluster.check_read(RECEIVER, spec, payloads)
    with cluster.connect_client(RECEIVER) as client:
        flow_ids = list(client.read(spec, allow_unknown_status=True).flows)
    log_step(f"flows of a Read with allow_unknown_status: {flow_ids}")
    return [f"after one disk loss and {error_count} read errors: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__)
