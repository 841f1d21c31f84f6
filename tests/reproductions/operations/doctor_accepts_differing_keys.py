#!/usr/bin/python3
"""O20, O9: `doctor` reports `ok` for hosts whose key files have different secrets under one id.

The operator runs `coflow key add` on each host's file instead of copying one file, and goes on to
`key activate` only if `doctor` shows `ok` for `peers` and `keys` on every host. With --control, one
file is copied to every host.
"""

import json

from support import require_condition, run_scenario

HOSTS = range(3)


def check_differing_keys(cluster, options):
    import coflow

    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.run_key_command("add")
    for host in HOSTS:
        if options.control:
            cluster.copy_key_file(host)
        else:
            cluster.run_key_command("add", path=cluster.get_path(host, "cluster.key"))
        cluster.reload_host(host)
    for host in HOSTS:
        result = cluster.run_command(
            host, "doctor", "--json", "--cluster", cluster.get_path(host, "cluster.toml")
        )
        for finding in json.loads(result.stdout)["findings"]:
            if finding["check"] in ("peers", "keys"):
                print(
                    f"host {host}: {finding['severity']} {finding['check']}: {finding['message']}"
                )
                if finding["severity"] != "ok":
                    return None
    for host in HOSTS:
        cluster.run_key_command("activate", "1", path=cluster.get_path(host, "cluster.key"))
        cluster.reload_host(host)
    try:
        cluster.store_coflow(1, lead=0, sender=1, receiver=2, timeout=3)
    except (coflow.CoflowError, TimeoutError) as error:
        return f"doctor showed ok, but coflows fail after the next step: {error}"
    return None


run_scenario(check_differing_keys, __doc__)
