#!/usr/bin/python3
"""O7, O26: a daemon whose own name moves to a new address stays bound to the old one.

The cluster file has host names and no settings. The address of host 1 changes, as after a new DHCP
lease, and its name resolves to the new one. Host 1 must become reachable again, or exit, or a reload
must report that it needs a restart. The control removes the address and adds the same one again.
"""

import time

import support

HOSTS = range(3)


def wait_for_gather(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if cluster.run_gather(0, [1, 2]):
            return True
        time.sleep(0.2)
    return False


def write_hosts_file(path, addresses):
    with open(path, "w") as hosts_file:
        hosts_file.writelines(f"{addresses[host]} node{host}.test\n" for host in HOSTS)


def check_promise(arguments):
    support.create_bridged_namespaces([f"host{host}" for host in HOSTS])
    addresses = {host: f"10.9.0.{host + 1}" for host in HOSTS}
    for host in HOSTS:
        support.run_command(f"ip address add {addresses[host]}/24 dev eth0", f"host{host}")
    with support.Cluster(
        arguments.build_directory,
        HOSTS,
        addresses={host: f"node{host}.test:{support.FIRST_PORT}" for host in HOSTS},
        prefixes={host: support.get_namespace_prefix(f"host{host}") for host in HOSTS},
    ) as cluster:
        hosts_path = f"{cluster.directory}/hosts"
        write_hosts_file(hosts_path, addresses)
        support.run_command(f"mount --bind {hosts_path} /etc/hosts")
        cluster.start_daemons()
        cluster.start_echo_services()
        if not wait_for_gather(cluster, 10):
            raise support.SetupError("no gather completed before the trigger")

        if not arguments.control:
            addresses[1] = "10.9.0.9"
        support.run_command("ip address flush dev eth0", "host1")
        support.run_command(f"ip address add {addresses[1]}/24 dev eth0", "host1")
        write_hosts_file(hosts_path, addresses)
        if wait_for_gather(cluster, 20) or cluster.daemons[1].poll() is not None:
            return False, "host 1 is reachable, or has exited"
        reload_result = cluster.run_cli("reload", host=1)
        output = (reload_result.stdout + reload_result.stderr).strip()
        if "restart" in output or wait_for_gather(cluster, 10):
            return False, "the reload applied the new address, or asked for a restart"
        return True, f"host 1 is unreachable after 30 s, and its reload reports only: {output}"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
