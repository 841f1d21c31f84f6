#!/usr/bin/python3
"""A host that kept one copy under 0.6.0 serves its flows without allow_single_copy.

It must refuse new coflows, and name that setting. With --control, the setting is made.
"""

import signal
from pathlib import Path

import support


async def run_scenario(cluster: support.Cluster, options) -> list[str]:
    new_path = cluster.daemon_path
    cluster.daemon_path = options.latest_build_directory / "bin/coflowd"
    await cluster.start_cluster(1)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 0]], timeout=10)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    support.require("error" not in await coflow.start_send(0, 0, 0), "Send failed")
    if options.control:
        cluster.settings["allow_single_copy"] = True
        cluster.write_cluster_file()
    cluster.daemon_path = new_path
    await cluster.restart_node(0, signal.SIGTERM)

    violations = []
    for operation in ("read", "release"):
        end = await support.wait_for_call(coflow.start_call(0, operation), 30)
        if "error" in end:
            violations.append(f"{operation} gives {support.describe_result(end)}")
    later = await cluster.create_coflow(0, 2, [[0, 0, 0]], timeout=10)
    end = await support.wait_for_call(later.start_call(0, "open"), 30)
    if "allow_single_copy" not in end.get("message", "") and not options.control:
        violations.append(f"the Open of a new coflow gives {support.describe_result(end)}")
    if "error" in end and options.control:
        violations.append(f"with the setting, Open gives {support.describe_result(end)}")
    return violations


parser = support.create_parser(__doc__)
parser.add_argument(
    "--latest-build-directory", type=Path, default=Path("build-release-0.6.0/build")
)
support.run_scenario(run_scenario, parser)
