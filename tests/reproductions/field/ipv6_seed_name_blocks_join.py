#!/usr/bin/python3
"""K2163: a joiner cannot use a seed whose name has only an IPv6 address.

Two hosts run `coflowd --join seed.test:7400` without further options. The second must gather the
shard of the first. In the control, both have `--bind-address ::`.
"""

import joiner_hosts
import support

SEEDS = f"seed.test:{joiner_hosts.PORT}"


def check_promise(arguments):
    names = joiner_hosts.create_hosts(2)
    options = ["--bind-address", "::"] if arguments.control else []
    with support.Cluster(arguments.build_directory, []) as cluster:
        for index, name in enumerate(names):
            support.run_command(f"ip address add fd09::{index + 1}/64 dev eth0 nodad", name)
            prefix = joiner_hosts.get_mount_prefix(
                cluster, name, "/etc/hosts", "fd09::1 seed.test\n"
            )
            joiner_hosts.launch_joiner(cluster, name, SEEDS, *options, prefix=prefix)
            if not joiner_hosts.wait_for_joiner(cluster, name):
                return True, f"{name} exited: {cluster.read_daemon_log(name).strip()}"
        joiner_hosts.serve_shard(cluster, names[0], 0)
        error = joiner_hosts.get_gather_error(cluster, names[1], [0], timeout=2)
        return error is not None, error or "the joiner's gather is complete"


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
