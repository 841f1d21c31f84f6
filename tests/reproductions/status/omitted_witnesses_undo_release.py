#!/usr/bin/python3
"""S9: a host that reloads a file without its witnesses confirms a release on its own disk alone.

The loss of that disk then undoes the release. With --control, it reloads the complete file.
"""

import shutil
import time

from support import BackgroundCall, require, run_reproduction


def check_release(context):
    cluster = context.create_cluster(range(10))
    full_text = (cluster.directory / "cluster.toml").read_text()
    first_host_offset = full_text.index("[[hosts]]")
    owner_file = cluster.directory / "owner.toml"
    owner_file.write_text(full_text)
    cluster.cluster_files[0] = owner_file
    cluster.start_cluster()
    spec = cluster.transfer_flow(1, 9, 0, b"released later")
    time.sleep(2)
    if not context.is_control:
        owner_file.write_text(full_text[: full_text.index("[[hosts]]", first_host_offset + 1)])
    is_reloaded = cluster.run_cli(0, "reload").returncode == 0
    require(is_reloaded or not context.is_control, "the reload of the complete file failed")
    release = BackgroundCall(cluster.connect_client(0).release, spec)
    release.wait_for_end(15)
    release_result = release.describe_result()
    print(f"Release: {release_result}")
    cluster.kill_host(0)
    shutil.rmtree(cluster.get_data_directory(0))
    owner_file.write_text(full_text)
    cluster.start_hosts([0])
    read = BackgroundCall(cluster.connect_client(0).read, spec)
    read.wait_for_end(25)
    print(f"Read: {read.describe_result()}")
    is_undone = release_result == "success" and bool(read.result and read.result.flows)
    return not is_undone, f"a confirmed release was undone: {is_undone}"


run_reproduction(__doc__, check_release)
