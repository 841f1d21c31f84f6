#!/usr/bin/python3
"""B1: at the upgrade from 0.3.0, a host adopts another's directory if that host has led no coflow.

Three hosts run 0.3.0 (--old-build-directory). Host 0 leads a coflow with one flow for each of the
hosts 1 and 2, whose data directories are swapped during the upgrade. Each must refuse to start, or
fail the Read, or return its own flow. With --control, the directories are not swapped.
"""

import subprocess
import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(3)
LEAD, RECEIVERS = 0, (1, 2)


def check_upgrade(cluster, options):
    import coflow

    require_condition(options.old_build_directory, "--old-build-directory must be a 0.3.0 build")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.old_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    opened = cluster.run_command(LEAD, "open", "--timeout", "10s", "--flow", "1:1", "--flow", "2:2")
    require_condition(opened.returncode == 0, f"open: {opened.stderr}")
    spec = opened.stdout.strip()
    sends = []
    for host in RECEIVERS:
        path = cluster.directory / f"source-{host}"
        path.write_bytes(make_payload(1, host, 50_000))
        sends.append(
            subprocess.Popen(cluster.make_command(LEAD, "send", spec, host, path, "--to", host))
        )
    require_condition(all(send.wait(30) == 0 for send in sends), "a Send has failed")
    time.sleep(2)
    for host in HOSTS:
        cluster.stop_host(host)

    cluster.build_directory = new_build_directory
    if options.erase_sender:
        cluster.erase_data_directory(LEAD)
    if not options.control:
        first, second = (cluster.get_path(host, "data") for host in RECEIVERS)
        temporary = first.rename(cluster.directory / "swapped")
        second.rename(first)
        temporary.rename(second)
    for host in HOSTS:
        cluster.start_host(host, waits=False)
    time.sleep(5)
    for host in RECEIVERS:
        try:
            flow_ids = list(cluster.get_client(host).read(coflow.Spec(spec)).flows)
        except coflow.CoflowError as error:
            print(f"host {host}: {error}")
            continue
        if flow_ids != [host]:
            return f"host {host} returns the flows {flow_ids} as complete, instead of {[host]}"
    return None


def add_options(parser) -> None:
    parser.add_argument("--old-build-directory", type=Path)
    parser.add_argument("--erase-sender", action="store_true", help="host 0 loses its disk")


run_scenario(check_upgrade, __doc__, add_options=add_options)
