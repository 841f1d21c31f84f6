#!/usr/bin/python3
"""A release that has returned survives old and empty disks.

Of two hosts, the receiver's directory is renamed, and the daemon runs on an empty one. The job
releases its flow. The first directory then returns under its name, and the other host loses its
disk. No host has evidence of the release, so the operator deletes `directory_id`, as
docs/operations.md says. --keep-directory-id shows the undone release that the fault model excludes.
--control keeps the disk of the other host.
"""

import shutil
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(2)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1]], timeout=5)
    await coflow.start_call(0, "open")
    support.require("error" not in await coflow.start_send(1, 0, 0), "send failed")
    directory = cluster.get_data_directory(0)
    await cluster.stop_node(0, signal.SIGTERM)
    first_directory = directory.rename(directory.with_suffix(".old"))
    await cluster.start_node(0)
    support.require(await cluster.wait_for_repair(30) == {}, "the cluster is not repaired")
    support.require("error" not in await coflow.start_call(0, "release"), "release failed")
    for host in cluster.hosts:
        await cluster.stop_node(host, signal.SIGTERM)
    shutil.rmtree(directory)
    first_directory.rename(directory)
    if not options.keep_directory_id:
        (directory / "directory_id").unlink()
    if not options.control:
        cluster.replace_disk(1)
    for host in cluster.hosts:
        await cluster.start_node(host)
    await cluster.recover_hosts()
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    print("read:", support.describe_result(read))
    if read.get("error") not in ("NotFoundError", "OutcomeUnknownError"):
        return [f"Read of a released flow: {support.describe_result(read)}"]
    return await cluster.check_new_coflow(2, 1, 0)


parser = support.create_parser(__doc__)
parser.add_argument("--keep-directory-id", action="store_true")
support.run_scenario(run_scenario, parser)
