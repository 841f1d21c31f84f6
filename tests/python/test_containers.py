"""Jobs and daemons in their own namespaces, as docs/containers.md describes."""

import fcntl
import os
import pathlib
import subprocess
import sys

import pytest
from conftest import wait_until
from host_support import open_coflow, skip_unless_command_succeeds, store_flow

import coflow

MAP_CURRENT_USER = ["unshare", "--map-current-user", "--keep-caps"]


def test_unmapped_callers_are_refused(cluster, cluster_directory):
    skip_unless_command_succeeds("setpriv", "--reuid=1234", "true")
    skip_unless_command_succeeds(*MAP_CURRENT_USER, "true")
    cluster.restart_host(0, prefix=MAP_CURRENT_USER)
    cluster_directory.chmod(0o755)
    script = "import os, sys, coflow; os.setuid(1234); coflow.Client(sys.argv[1])"
    command = [sys.executable, "-c", script, cluster.get_socket_path(0)]
    error = subprocess.run(command, capture_output=True, text=True).stderr
    assert "PermissionDeniedError" in error and "unmapped" in error


DEADLINE_SCRIPT = """
import sys, time, coflow
with coflow.Client(sys.argv[1]) as lead, coflow.Client(sys.argv[2]) as sender:
    start = time.monotonic()
    spec = lead.create_spec(1, [0], timeout=60)
    end = time.monotonic()
    lead.open(spec, [0])
    assert start + 60 <= lead.get_status(spec).deadline <= end + 60
    remote_deadline = sender.get_status(spec).deadline
    assert remote_deadline is None or start < remote_deadline <= end + 60
    updates = lead.watch(spec)
    sender.send(spec, 0, b"data").wait(60)
    updates = list(updates)
    assert updates[-1].status == coflow.Status.COMPLETE
    assert not any(update.at_risk for update in updates)

    spec = lead.create_spec(2, [0], timeout=0.2)
    start = time.monotonic()
    assert list(lead.open_and_watch(spec, [0]))[-1].status == coflow.Status.MISSED
    assert time.monotonic() - start < 60
"""


def build_time_namespace_prefix(offset_s):
    return [*MAP_CURRENT_USER, "--time", f"--monotonic={offset_s}", "--kill-child"]


@pytest.mark.parametrize("job_offset_s, daemon_offset_s", [(100, 0), (0, 100), (300, 100)])
def test_deadlines_hold_across_time_namespaces(cluster, job_offset_s, daemon_offset_s):
    skip_unless_command_succeeds(*build_time_namespace_prefix(1), "true")
    cluster.restart_host(0, prefix=build_time_namespace_prefix(daemon_offset_s))
    command = [sys.executable, "-c", DEADLINE_SCRIPT, *map(cluster.get_socket_path, (0, 1))]
    subprocess.run(build_time_namespace_prefix(job_offset_s) + command, check=True, timeout=90)


CONTAINER_JOB_SCRIPT = """
import pathlib, sys, coflow
path = pathlib.Path(sys.argv[1], "private/input")
path.write_bytes(b"x" * 2_000_000)
with coflow.Client(f"{sys.argv[1]}/run/coflowd.sock") as client:
    for line in sys.stdin:
        spec = coflow.Spec(line.strip())
        sends = [client.send_file(spec, 0, path), client.send(spec, 1, b"y" * 2_000_000)]
        for send in sends:
            send.wait(60)
        print([bytes(flow[-1:]) for flow in client.read(spec).flows.values()], flush=True)
"""


def test_isolated_job_needs_only_the_socket_directory(cluster, cluster_directory, start_process):
    prefix = [*MAP_CURRENT_USER, "--mount", "--net", "--ipc", "--uts", "--pid", "--kill-child"]
    skip_unless_command_succeeds(*prefix, "true")
    socket_directory, container = cluster_directory / "sockets", cluster_directory / "container"
    for path in (socket_directory, container / "run", container / "private"):
        path.mkdir(parents=True)
    socket_path = socket_directory / "coflowd.sock"
    cluster.stop_host(0)
    os.symlink(socket_path, cluster.get_socket_path(0))
    cluster.start_host(0, "--socket", socket_path)
    setup = 'mount --bind -o ro "$0" "$4/run" && mount -t tmpfs tmpfs "$4/private" && exec "$@"'
    job_command = [sys.executable, "-c", CONTAINER_JOB_SCRIPT, container]
    prefix[1] = "--map-root-user"  # mount(8) requires uid 0.
    job = start_process(
        [*prefix, "sh", "-c", setup, socket_directory, *job_command], stdin=subprocess.PIPE
    )
    for _ in range(2):
        with coflow.Client(socket_path) as lead:
            print(open_coflow(lead, 2), file=job.stdin, flush=True)
            assert job.stdout.readline() == "[b'x', b'y']\n"
        cluster.restart_host(0, "--socket", socket_path)


def test_service_keeps_the_socket_directory_while_stopped():
    unit = pathlib.Path(__file__).parents[2] / "packaging/debian/coflow.coflowd.service"
    assert "RuntimeDirectoryPreserve=yes" in unit.read_text().splitlines()


def test_unread_standard_error_blocks_neither_coflows_nor_the_exit(cluster, lead):
    read_end, write_end = os.pipe()
    with open(read_end, "rb"), open(write_end, "wb", 0) as pipe:
        pipe.write(bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
        cluster.restart_host(1, stderr=pipe)
        cluster.run_cli(1, "reload").check_returncode()
        with coflow.Client(cluster.get_socket_path(1)) as sender:
            store_flow(lead, sender, b"data")
        cluster.get_process(1).terminate()
        wait_until(lambda: cluster.get_process(1).poll() == 0, 30)
