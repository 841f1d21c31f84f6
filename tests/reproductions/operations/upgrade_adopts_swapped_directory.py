#!/usr/bin/python3
"""B1: at the upgrade from 0.3.0, a host adopts another's directory if that host has led no coflow.

Three hosts run 0.3.0 (--old-build-directory). Host 0 leads a coflow with one flow for each of the
hosts 1 and 2, whose data directories are swapped during the upgrade. Each must refuse to start, or
fail the Read, or return its own flow. With --control, the directories are not swapped, and each
must return its own flow.
"""

import subprocess
import time
from pathlib import Path

from support import make_payload, require_condition, run_scenario

HOSTS = range(3)
LEAD, RECEIVERS = 0, (1, 2)


def list_flows(host: int) -> dict[int, bytes]:
    return {host: make_payload(1, host, 50_000)}


def read_flows(cluster, host: int, spec, **options) -> dict[int, bytes] | Exception:
    import coflow

    try:
        flows = cluster.get_client(host).read(spec, **options).flows
    except coflow.CoflowError as error:
        return error
    return {flow_id: bytes(payload) for flow_id, payload in flows.items()}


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
        path.write_bytes(list_flows(host)[host])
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
    spec = coflow.Spec(spec)
    for host in RECEIVERS:
        flows = read_flows(cluster, host, spec)
        print(f"host {host}: {list(flows) if isinstance(flows, dict) else flows}")
        if options.erase_sender:
            if not isinstance(flows, coflow.OutcomeUnknownError):
                return f"host {host} does not quarantine a directory that no sender confirms"
            owner = host if options.control else sum(RECEIVERS) - host
            if read_flows(cluster, host, spec, allow_unknown_status=True) != list_flows(owner):
                return f"with allow_unknown_status, host {host} lacks its directory's flow"
            if not options.control:
                continue
            recovered = cluster.run_recover(host, "--assume-current")
            require_condition(recovered.returncode == 0, f"recover: {recovered.stderr}")
            flows = read_flows(cluster, host, spec)
        if flows != list_flows(host) and (options.control or isinstance(flows, dict)):
            return f"host {host} does not return its own flow"
    return None


def add_options(parser) -> None:
    parser.add_argument("--old-build-directory", type=Path)
    parser.add_argument("--erase-sender", action="store_true", help="host 0 loses its disk")


run_scenario(check_upgrade, __doc__, add_options=add_options)
