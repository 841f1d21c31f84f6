#!/usr/bin/python3
"""O26, O7: peers send to the source address of a handshake forever, not to the configured address.

Host 1 listens on all interfaces. It has its configured address and a second one, which the kernel
selects as the source address. The second address is removed. The configured address is reachable
throughout, so gathers must resume. The control has the same addresses in the other order, so that
the configured one is the source address.

By default the cluster file has host names and no settings; host 1 listens on all interfaces because
its own name maps to 127.0.1.1, as on Debian. With --numeric it has `bind_address = "0.0.0.0"`.
"""

import time

import support

HOSTS = range(3)
SECOND_ADDRESS = "10.9.0.101/24"
RECOVERY_TIMEOUT = 40


def get_address(host):
    return f"10.9.0.{host + 1}"


def configure_name_resolution(cluster, host):
    """Gives the daemon of `host` a private /etc/hosts, in which its own name is 127.0.1.1."""
    path = f"{cluster.directory}/hosts-{host}"
    with open(path, "w") as hosts_file:
        for peer in HOSTS:
            hosts_file.write(
                f"{'127.0.1.1' if peer == host else get_address(peer)} node{peer}.test\n"
            )
    script = f'mount --bind {path} /etc/hosts && exec "$@"'
    cluster.prefixes[host] += ["unshare", "-m", "sh", "-c", script, "sh"]


def wait_for_gather(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if cluster.run_gather(0, [1]) and cluster.run_gather(1, [0, 2]):
            return True
        time.sleep(0.2)
    return False


def check_promise(arguments):
    support.create_bridged_namespaces([f"host{host}" for host in HOSTS])
    support.run_command("sysctl -w net.ipv4.conf.eth0.promote_secondaries=1", "host1")
    for host in HOSTS:
        addresses = [f"{get_address(host)}/24"]
        if host == 1:
            addresses.insert(1 if arguments.control else 0, SECOND_ADDRESS)
        for address in addresses:
            support.run_command(f"ip address add {address} dev eth0", f"host{host}")

    names = {host: get_address(host) if arguments.numeric else f"node{host}.test" for host in HOSTS}
    with support.Cluster(
        arguments.build_directory,
        HOSTS,
        'bind_address = "0.0.0.0"' if arguments.numeric else "",
        {host: f"{name}:{support.FIRST_PORT}" for host, name in names.items()},
        {host: support.get_namespace_prefix(f"host{host}") for host in HOSTS},
    ) as cluster:
        for host in HOSTS:
            configure_name_resolution(cluster, host)
        cluster.start_daemons()
        cluster.start_echo_services()
        if not wait_for_gather(cluster, 10):
            raise support.SetupError("no gather completed before the trigger")

        support.run_command(f"ip address delete {SECOND_ADDRESS} dev eth0", "host1")
        if wait_for_gather(cluster, RECOVERY_TIMEOUT):
            return False, "host 1 is reachable at its configured address"
        for host in HOSTS:
            cluster.run_cli("reload", host=host)
        print(f"gathers complete after a reload of every host: {wait_for_gather(cluster, 5)}")
        cluster.stop_daemon(1)
        cluster.start_daemon(1)
        time.sleep(0.5)
        print(f"gathers complete after a restart of host 1: {wait_for_gather(cluster, 5)}")
        return (
            True,
            f"no gather reached host 1 for {RECOVERY_TIMEOUT} s, although its address works",
        )


if __name__ == "__main__":
    support.run_reproduction(
        check_promise, __doc__, lambda parser: parser.add_argument("--numeric", action="store_true")
    )
