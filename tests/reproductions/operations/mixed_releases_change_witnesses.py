#!/usr/bin/python3
"""O12, S3, S9: witness sets stay correct while some hosts run 0.6.0 and the others this release.

In clusters of 3 and 5 hosts, after each host's upgrade, hosts lose their disks one repair time apart,
and stay away until a deputy has taken over. At the end of the upgrade of the first of three hosts, that
one recovers from a replica of 0.6.0. No flow may be lost, and no release undone.
--latest-build-directory is a build of 0.6.0. With --control, every host keeps that release.
"""

import itertools
import signal
import time
from pathlib import Path

from support import require_condition, run_scenario

HOST_LOSS_TIMEOUT_SECONDS = 3


def add_options(parser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True)


class MixedCluster:
    def __init__(self, cluster, options, hosts: range) -> None:
        self.cluster, self.hosts = cluster, hosts
        self.builds = dict.fromkeys(hosts, options.latest_build_directory.resolve())
        self.coflow_ids = itertools.count(1)
        self.kept_flows, self.released_flows = [], []
        cluster.build_directory = self.builds[0]
        cluster.start_hosts(hosts)
        self.require_repair()

    def require_repair(self) -> None:
        is_repaired = self.cluster.wait_for_repair()
        require_condition(is_repaired, f"the gauges stay at {self.cluster.get_nonzero_gauges()}")

    def start_host(self, host: int) -> None:
        self.cluster.build_directory = self.builds[host]
        self.cluster.start_host(host)

    def store_flows(self) -> None:
        for host in self.hosts:
            sender = (host + 1) % len(self.hosts)
            for flows in self.kept_flows, self.released_flows:
                flow = self.cluster.store_coflow(next(self.coflow_ids), host, sender, host)
                flows.append((host, *flow))
            self.cluster.get_client(host).release(self.released_flows[-1][1])

    def check_flows(self) -> str | None:
        for flow in self.kept_flows:
            if error := self.cluster.check_flow(*flow):
                return f"host {flow[0]} has lost a flow: {error}"
        for flow in self.released_flows[-2 * len(self.hosts) :]:
            if not self.cluster.read_flow(*flow, allow_unknown_status=False):
                return f"host {flow[0]} delivers a released flow"
        return None

    def replace_disk(self, host: int) -> None:
        self.cluster.stop_host(host, signal.SIGKILL)
        self.cluster.erase_data_directory(host)
        time.sleep(HOST_LOSS_TIMEOUT_SECONDS)
        self.start_host(host)
        self.require_repair()

    def recover_first_host(self) -> None:
        self.cluster.stop_host(2, signal.SIGKILL)
        self.cluster.stop_host(0)
        self.cluster.erase_data_directory(0)
        self.start_host(0)
        result = self.cluster.run_recover(0, "--assume-current")
        require_condition(result.returncode == 0, f"recover: {result.stderr}")
        self.start_host(2)
        self.require_repair()


def check_cluster(cluster, options, hosts: range) -> str | None:
    mixed = MixedCluster(cluster, options, hosts)
    for upgraded_host in hosts:
        mixed.store_flows()
        cluster.stop_host(upgraded_host)
        if not options.control:
            mixed.builds[upgraded_host] = options.build_directory.resolve()
        mixed.start_host(upgraded_host)
        mixed.require_repair()
        for host in {0, upgraded_host, hosts[-1]}:
            mixed.replace_disk(host)
            if error := mixed.check_flows():
                return f"after the upgrade of host {upgraded_host} and disk {host}'s loss, {error}"
        if len(hosts) == 3 and upgraded_host == 0 and not options.control:
            # Host 1 has the copies of the flows of host 0.
            mixed.recover_first_host()
            if error := mixed.check_flows():
                return f"after the recovery, {error}"
    for host in hosts:
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
    cluster.recovery_ids.ids.clear()
    return None


def check_upgrade(cluster, options) -> str | None:
    for host_count in 3, 5:
        if error := check_cluster(cluster, options, range(host_count)):
            return f"of {host_count} hosts, {error}"
    return None


run_scenario(
    check_upgrade,
    __doc__,
    settings=f'host_loss_timeout = "{HOST_LOSS_TIMEOUT_SECONDS}s"',
    add_options=add_options,
)
