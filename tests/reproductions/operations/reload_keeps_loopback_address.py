#!/usr/bin/python3
"""O6, O7: a reload cannot add a second host if the first one's name maps to 127.0.1.1, as on Debian.

Host 0 starts alone, so it binds 127.0.1.1. Host 1 is then added in another network namespace. The
reload must either make the hosts reach each other, or report that a restart is needed. With
--control, the name maps to host 0's own address on the veth pair.
"""

import json
import os
import subprocess

from support import FIRST_PORT, require_condition, run_scenario, wait_until

ADDRESSES = ("10.27.0.1", "10.27.0.2")


def write_addresses(cluster, host, addresses):
    cluster.get_path(host, "cluster.toml").write_text(
        "".join(
            f'[[hosts]]\nid = {index}\nname = "h{index}"\naddress = "{address}:{FIRST_PORT}"\n'
            for index, address in enumerate(addresses)
        )
    )
    cluster.copy_key_file(host)


def check_added_host(cluster, options, namespace_pid):
    import coflow

    command_prefix = ["nsenter", "--net", "--target", str(namespace_pid)]
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text(f"{ADDRESSES[0] if options.control else '127.0.1.1'} h0\n")
    for command in (
        ["mount", "--bind", hosts_path, "/etc/hosts"],
        f"ip link add veth0 type veth peer name veth1 netns {namespace_pid}".split(),
        f"ip address add {ADDRESSES[0]}/24 dev veth0".split(),
        "ip link set veth0 up".split(),
        command_prefix + f"ip address add {ADDRESSES[1]}/24 dev veth1".split(),
        command_prefix + "ip link set veth1 up".split(),
    ):
        subprocess.run(command, check=True, timeout=30)

    write_addresses(cluster, 0, ["h0"])
    cluster.start_host(0)
    write_addresses(cluster, 0, ["h0", ADDRESSES[1]])
    reloaded = json.loads(cluster.run_command(0, "reload", "--json").stdout)
    print("reload:", reloaded)
    if reloaded["needs_restart"]:
        cluster.stop_host(0)
        cluster.start_host(0)
    write_addresses(cluster, 1, ADDRESSES)  # What DNS returns for "h0" on another machine.
    cluster.start_host(1, command_prefix=command_prefix)
    cluster.wait_for_repair(10)
    try:
        cluster.store_coflow(1, lead=0, sender=1, receiver=0, timeout=3)
    except (coflow.CoflowError, TimeoutError) as error:
        return f"the reload asked for no restart, but the hosts do not reach each other: {error}"
    return None


def run_with_namespace(cluster, options):
    process = subprocess.Popen(["unshare", "--net", "sleep", "120"])
    try:
        require_condition(
            wait_until(
                lambda: os.readlink(f"/proc/{process.pid}/ns/net")
                != os.readlink("/proc/self/ns/net"),
                10,
            ),
            "the second network namespace was not created",
        )
        return check_added_host(cluster, options, process.pid)
    finally:
        process.kill()
        process.wait()


run_scenario(run_with_namespace, __doc__)
