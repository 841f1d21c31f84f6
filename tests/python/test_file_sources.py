"""Source files that are generated, changing, numerous or on a stalled mount."""

import contextlib
import os
import pathlib
import random
import resource
import signal
import subprocess
import sys
import threading

import pytest
from host_support import FaultyMount, open_coflow, store_flow

import coflow

DATA = random.Random(1).randbytes(4_000_000)


@pytest.mark.parametrize("path", ["/proc/version", "/sys/devices/system/cpu/online"])
def test_generated_file_is_sent_whole(lead, senders, path):
    if not os.path.exists(path):
        pytest.skip(f"{path} is absent")
    spec = open_coflow(lead)
    senders[0].send_file(spec, 0, path).wait(60)
    assert lead.read(spec).flows[0] == pathlib.Path(path).read_bytes()


def test_large_generated_file_pipe_and_device_are_refused(lead, cluster_directory):
    os.mkfifo(cluster_directory / "pipe")
    spec = open_coflow(lead)
    for path in ("/proc/self/smaps", cluster_directory / "pipe", "/dev/zero", cluster_directory):
        with pytest.raises(coflow.InvalidArgumentError, match=str(path)):
            lead.send_file(spec, 0, path).wait(60)


def test_growing_file_is_refused(lead, senders, cluster_directory):
    path = cluster_directory / "growing"
    path.write_bytes(DATA * 10)
    stop = threading.Event()

    def append_bytes():
        with open(path, "ab", 0) as file:
            while not stop.is_set():
                file.write(b"x")

    appender = threading.Thread(target=append_bytes)
    appender.start()
    try:
        with pytest.raises(coflow.DataLossError, match="modified while it was read"):
            for _ in range(20):  # A file that pauses during the whole read is a valid source.
                senders[0].send_file(open_coflow(lead), 0, path)
    finally:
        stop.set()
        appender.join()


@contextlib.contextmanager
def limit_file_size(max_size):
    """The client passes the descriptor of a larger source on FUSE, instead of a copy."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_size or limits[0], limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.mark.parametrize(
    "temporary_directory, max_file_size", [("", None), ("/nonexistent", None), ("", 2 * len(DATA))]
)
def test_daemon_restarts_while_the_mount_of_a_source_is_stalled(
    cluster, cluster_directory, lead, senders, monkeypatch, temporary_directory, max_file_size
):
    monkeypatch.setenv("TMPDIR", temporary_directory)
    with FaultyMount(cluster_directory) as mount:
        (mount.path / "source").write_bytes(DATA)
        spec = open_coflow(lead, 2, timeout=300)
        with limit_file_size(max_file_size):
            send = senders[0].send_file(spec, 0, mount.path / "source")
        store_flow(lead, senders[0], b"the daemon has received the descriptor")
        with mount.inject_fault("stall"):
            cluster.get_process(1).kill()
            cluster.get_process(1).wait(30)
            cluster.restart_host(1)
            senders[0].send(spec, 1, DATA).wait(120)
            send.wait(120)
        assert all(flow == DATA for flow in lead.read(spec).flows.values())


def test_stalled_mount_delays_only_its_own_flows(cluster, cluster_directory, lead, senders):
    healthy_path = cluster_directory / "healthy"
    healthy_path.write_bytes(DATA)
    with FaultyMount(cluster_directory) as mount:
        spec, cancelled_spec = open_coflow(lead, 8, timeout=300), open_coflow(lead, timeout=300)
        # The daemon is paused so that the mount stalls before it receives the descriptors.
        cluster.get_process(1).send_signal(signal.SIGSTOP)
        for name in range(9):
            (mount.path / str(name)).write_bytes(DATA)
        with limit_file_size(len(DATA) // 2):
            sends = [
                senders[0].send_file(spec, index, mount.path / str(index)) for index in range(8)
            ]
            cancelled_send = senders[0].send_file(cancelled_spec, 0, mount.path / "8")
        for path in mount.path.iterdir():
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with mount.inject_fault("stall"):
            cluster.get_process(1).send_signal(signal.SIGCONT)
            lead.cancel(cancelled_spec)  # The daemon and the client close that file.
            with pytest.raises(coflow.MissedError):
                cancelled_send.wait(30)
            store_flow(lead, senders[0], b"from memory")
            senders[0].send_file(open_coflow(lead), 0, healthy_path).wait(30)
        for send in sends:
            send.wait(120)
        assert all(flow == DATA for flow in lead.read(spec).flows.values())


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to run a daemon in another group")
def test_file_on_a_mount_that_the_daemon_cannot_access_is_sent(cluster, cluster_directory, lead):
    with FaultyMount(cluster_directory) as mount:
        # FUSE compares the group as well as the user, and another group needs no other files.
        cluster.restart_host(1, group=12345)
        (mount.path / "source").write_bytes(DATA)
        spec = open_coflow(lead)
        with coflow.Client(cluster.get_socket_path(1)) as sender, limit_file_size(len(DATA) // 2):
            sender.send_file(spec, 0, mount.path / "source").wait(120)
        assert lead.read(spec).flows[0] == DATA


SEND_FILES_SCRIPT = """
import resource, sys, coflow
socket_path, spec, directory, first_id, count = sys.argv[1:]
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
with coflow.Client(socket_path) as client:
    print("ready", flush=True)
    sys.stdin.readline()
    flow_ids = range(int(first_id), int(first_id) + int(count))
    sends = [client.send_file(coflow.Spec(spec), i, f"{directory}/{i}") for i in flow_ids]
    print("submitted", flush=True)
    sys.stdin.readline()
    client.create_spec(1, [], timeout=1)  # This fails if the connection was dropped.
    print("connected", flush=True)
    for send in sends:
        send.wait(60)
"""


def test_too_many_descriptors_in_flight_is_backpressure(
    cluster, cluster_directory, lead, start_process
):
    process_count, file_count = 4, 60
    for flow_id in range(process_count * file_count):
        (cluster_directory / str(flow_id)).write_bytes(DATA[flow_id:][:70_000])
    spec = open_coflow(lead, process_count * file_count, timeout=300)
    # These capabilities exempt a process from the limit.
    prefix = ["setpriv", "--bounding-set=-sys_resource,-sys_admin"] if os.geteuid() == 0 else []
    command = [
        *prefix,
        sys.executable,
        "-c",
        SEND_FILES_SCRIPT,
        cluster.get_socket_path(1),
        str(spec),
    ]
    jobs = [
        start_process(
            [*command, cluster_directory, str(index * file_count), str(file_count)],
            stdin=subprocess.PIPE,
        )
        for index in range(process_count)
    ]
    assert all(job.stdout.readline() == "ready\n" for job in jobs)
    cluster.get_process(1).send_signal(signal.SIGSTOP)
    for expected_line in ("submitted\n", "connected\n"):
        for job in jobs:
            print(file=job.stdin, flush=True)
            assert job.stdout.readline() == expected_line
    cluster.get_process(1).send_signal(signal.SIGCONT)
    assert [job.wait(120) for job in jobs] == [0] * process_count
    assert len(lead.read(spec).flows) == process_count * file_count
