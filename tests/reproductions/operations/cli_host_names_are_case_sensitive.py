#!/usr/bin/python3
"""docs/configuration.md: host names match in any letter case, but not in the CLI's arguments.

--control uses the letter case of the cluster file.
"""

from support import require_condition, run_scenario


def check_host_name(cluster, options) -> str | None:
    cluster.start_hosts(range(2))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    name = "h1" if options.control else "H1"
    for arguments in (["open", "--flow", f"0:{name}"], ["doctor", "--peer", name]):
        result = cluster.run_command(0, *arguments)
        if result.returncode == 2:
            return f"coflow {' '.join(arguments)}: {result.stderr.strip()}"
    return None


run_scenario(check_host_name, __doc__)
