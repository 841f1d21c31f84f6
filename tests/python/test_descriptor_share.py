"""One user cannot take all the descriptors that a daemon has for sources."""

import os
import resource

import pytest
from host_support import open_coflow

import coflow

OTHER_UID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to connect as another user")
def test_file_sends_of_one_user_leave_descriptors_for_another(cluster, cluster_directory, lead):
    cluster.restart_host(
        1, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (400, 400))
    )
    cluster_directory.chmod(0o755)
    paths = [cluster_directory / f"source-{index}" for index in range(101)]
    for path in paths:
        path.write_bytes(bytes(100_000))
    os.seteuid(OTHER_UID)
    try:
        other_client = coflow.Client(cluster.get_socket_path(1))
    finally:
        os.seteuid(0)
    with other_client, coflow.Client(cluster.get_socket_path(1)) as sender:
        spec = lead.create_spec(1, range(101), timeout=300)
        sends = [sender.send_file(spec, flow_id, path) for flow_id, path in enumerate(paths)]
        with pytest.raises(coflow.ResourceExhaustedError):
            sends[-1].wait(60)
        other_client.send_file(open_coflow(other_client), 0, paths[0]).wait(60)
