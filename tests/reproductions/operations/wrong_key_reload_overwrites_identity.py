#!/usr/bin/python3
"""O16: after a reload with a wrong key file, a daemon refuses its own directory with the right one.

Host 0 reloads another cluster's key file. The operator installs the correct file and restarts the
daemon. With --control, the reload has the correct file.
"""

import time

from support import SetupError, require_condition, run_scenario


def check_wrong_key_reload(cluster, options):
    cluster.start_hosts(range(3))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    stored = cluster.store_coflow(1, lead=0, sender=1, receiver=0)
    if not options.control:
        cluster.get_path(0, "cluster.key").unlink()
        cluster.run_key_command("generate", path=cluster.get_path(0, "cluster.key"))
    print("reload exits with", cluster.run_command(0, "reload").returncode)
    time.sleep(1)
    cluster.copy_key_file(0)
    cluster.stop_host(0)
    try:
        cluster.start_host(0)
    except SetupError:
        return f"the daemon does not start: {cluster.read_log(0).splitlines()[-1]}"
    return cluster.check_flow(0, *stored)


run_scenario(check_wrong_key_reload, __doc__)
