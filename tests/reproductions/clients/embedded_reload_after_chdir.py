#!/usr/bin/python3
"""O7, O9: after a chdir, an embedded node with a relative `cluster_file` cannot be reloaded.

The job starts its node with "cluster.toml" and then changes its working directory. `coflow reload`
resolves the path again, so it fails, and the node never learns of a new host or key. The control
leaves out the chdir.
"""

import os
import signal

import support


def run_scenario(cluster, is_control):
    import coflow

    cluster.stop_host(2, signal.SIGTERM)
    os.chdir(cluster.directory)
    socket_path = cluster.get_socket_path(2)
    with coflow.Client.start_embedded("cluster.toml", "host2", socket_path=socket_path) as client:
        if not is_control:
            os.mkdir("work")
            os.chdir("work")
        with open(cluster.cluster_file, "a") as file:
            file.write('[[hosts]]\nid = 3\nname = "host3"\naddress = "127.0.0.1:25003"\n')
        result = cluster.run_cli(2, "reload")
        if "host3" in client.list_hosts():
            return []
        return [f"the node does not know host3; reload: {support.describe_result(result)}"]


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
