"""A data directory that is another host's, is changed from outside, or is on a failing disk."""

import asyncio
import contextlib
import json
import os
import pathlib
import random
import re
import shutil
import socket
import subprocess
import time

import pytest
from conftest import wait_until
from host_support import FaultyMount, mount_new_disk, open_coflow, store_flow

import coflow

SMALL_DATA = random.Random(1).randbytes(2000)
BLOB_DATA = random.Random(2).randbytes(3_000_000)


def get_start_error(cluster, host_id, *arguments):
    command = cluster.build_daemon_command(host_id, *arguments)
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode == 1
    return result.stderr


def test_another_hosts_directory_is_refused(cluster, lead, senders):
    spec = store_flow(lead, senders[0], SMALL_DATA)
    for host_id in (0, 2):
        cluster.stop_host(host_id)
    error = get_start_error(cluster, 2, "--data-directory", cluster.get_data_directory(0))
    assert "belongs to host host0 (id 0) of cluster" in error
    (cluster.get_data_directory(0) / "identity").unlink()
    error = get_start_error(cluster, 2, "--data-directory", cluster.get_data_directory(0))
    assert "belongs to the host with id 0" in error
    for host_id in (0, 2):
        cluster.start_host(host_id)
    assert lead.read(spec).flows[0] == SMALL_DATA


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_another_hosts_directory_without_an_identity_is_refused(
    cluster, cluster_directory, version
):
    archive = pathlib.Path(__file__).parents[1] / f"compatibility/data_directory_{version}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive], cwd=cluster_directory, check=True)
    directory = cluster_directory / "data"
    contents = {path: path.read_bytes() for path in directory.iterdir()}
    cluster.stop_host(1)
    error = get_start_error(cluster, 1, "--data-directory", directory)
    assert "belongs to the host with id 0" in error
    assert contents == {path: path.read_bytes() for path in directory.iterdir()}
    cluster.restart_host(0, "--data-directory", directory)


def test_another_clusters_directory_is_refused_until_its_identity_is_deleted(
    cluster, cluster_directory
):
    cluster.stop_host(0)
    (cluster_directory / "cluster.key").unlink()
    cluster.run_cli(0, "key", "generate", cluster_directory / "cluster.key").check_returncode()
    identity_path = cluster.get_data_directory(0) / "identity"
    assert f"delete {identity_path}" in get_start_error(cluster, 0)
    identity_path.unlink()
    cluster.start_host(0)
    assert identity_path.exists()


def test_directory_opens_after_a_rename_and_key_rotations_while_down(
    cluster, cluster_directory, lead, senders
):
    spec = store_flow(lead, senders[0], SMALL_DATA)
    for host_id in range(3):
        cluster.stop_host(host_id)
    key_file, cluster_file = cluster_directory / "cluster.key", cluster_directory / "cluster.toml"
    for old_id in range(2):
        for verb, *ids in (["add"], ["activate", str(old_id + 1)], ["remove", str(old_id)]):
            cluster.run_cli(0, "key", verb, key_file, *ids).check_returncode()
    cluster_file.write_text(cluster_file.read_text().replace('"host0"', '"renamed"'))
    for host_id in range(3):
        cluster.start_host(host_id)
    assert lead.read(spec).flows[0] == SMALL_DATA


def test_directory_opens_after_a_new_key_file_was_reloaded(cluster, cluster_directory):
    identity_path = cluster.get_data_directory(0) / "identity"
    old_identity = identity_path.read_text()
    (cluster_directory / "cluster.key").unlink()
    cluster.run_cli(0, "key", "generate", cluster_directory / "cluster.key").check_returncode()
    cluster.run_cli(0, "reload").check_returncode()
    wait_until(lambda: identity_path.read_text() != old_identity)
    cluster.restart_host(0)


def list_segments(directory):
    return sorted(directory.glob("log-0*"))


def apply_to_segments(directory, action):
    for path in list_segments(directory):
        with contextlib.suppress(FileNotFoundError):  # The daemon has recycled it.
            action(path)


def delete_segments(directory):
    apply_to_segments(directory, os.unlink)


def delete_oldest_segment(directory):
    list_segments(directory)[0].unlink()


def truncate_segments(directory):
    apply_to_segments(directory, lambda path: os.truncate(path, 0))


def overwrite_segments(directory):
    apply_to_segments(directory, lambda path: path.write_bytes(bytes(path.stat().st_size)))


def overwrite_oldest_segment(directory):
    with open(list_segments(directory)[0], "r+b") as file:
        file.seek(40)  # The header stays.
        file.write(bytes(1000))


def rename_directory(directory):
    directory.rename(directory.with_name("moved"))


def replace_directory_with_copy(directory):
    rename_directory(directory)
    shutil.copytree(directory.with_name("moved"), directory)


def assert_send_is_not_acknowledged(lead, sender, data):
    spec = lead.create_spec(1_000_000, [0], timeout=1)
    lead.open_and_watch(spec, [0])
    with pytest.raises((coflow.CoflowError, TimeoutError)):
        sender.send(spec, 0, data).wait(2)


@pytest.mark.parametrize("data", [SMALL_DATA, BLOB_DATA], ids=["small", "blob"])
@pytest.mark.parametrize(
    "damage_directory",
    [
        delete_segments,
        delete_oldest_segment,
        truncate_segments,
        overwrite_segments,
        overwrite_oldest_segment,
        shutil.rmtree,
        rename_directory,
        replace_directory_with_copy,
    ],
)
def test_nothing_is_acknowledged_into_a_damaged_directory(
    cluster, lead, senders, damage_directory, data
):
    for _ in range(8):  # These fill several segments.
        store_flow(lead, senders[0], BLOB_DATA[:40_000])
    damage_directory(cluster.get_data_directory(0))
    assert_send_is_not_acknowledged(lead, senders[0], data)
    wait_until(lambda: "a restart would not find" in cluster.run_cli(0, "doctor").stdout, 30)


@pytest.mark.parametrize("damage_directory", [delete_segments, overwrite_segments, shutil.rmtree])
def test_damaged_directory_is_reported_without_a_write(cluster, damage_directory):
    damage_directory(cluster.get_data_directory(0))
    wait_until(lambda: "a restart would not find" in cluster.run_cli(0, "status").stdout, 30)


def test_deleted_segments_of_an_idle_log_are_reported(cluster):
    def get_metrics():
        return json.loads(cluster.run_cli(0, "metrics", "--json").stdout)

    def is_log_idle():
        written_bytes = get_metrics()["store"]["log_written_bytes"]
        time.sleep(7)  # A watermark is saved within 6 s.
        return get_metrics()["store"]["log_written_bytes"] == written_bytes

    wait_until(is_log_idle)
    delete_segments(cluster.get_data_directory(0))
    wait_until(lambda: get_metrics()["write_error"], 60)


def test_writes_resume_when_the_directory_is_renamed_back(cluster, lead, senders):
    directory = cluster.get_data_directory(0)
    rename_directory(directory)
    assert_send_is_not_acknowledged(lead, senders[0], SMALL_DATA)
    directory.with_name("moved").rename(directory)
    wait_until(lambda: "cannot write" not in cluster.run_cli(0, "doctor").stdout)
    spec = store_flow(lead, senders[0], SMALL_DATA)
    cluster.kill_host(1)
    cluster.restart_host(0)
    cluster.start_host(1)
    assert lead.read(spec).flows[0] == SMALL_DATA


def test_read_error_under_a_blob_is_data_loss_or_recovered(
    cluster, cluster_directory, lead, senders
):
    with FaultyMount(cluster_directory) as mount:
        cluster.restart_host(0, "--data-directory", mount.path)
        with coflow.Client(cluster.get_socket_path(0)) as client:
            spec = store_flow(client, senders[0], BLOB_DATA)
        output_directory = cluster_directory / "output"
        with mount.inject_fault("read_error"):
            result = cluster.run_cli(0, "recv", str(spec), "-o", output_directory, "--json")
        assert result.returncode > 0 and "data_loss" in result.stdout + result.stderr
        assert lead.read(spec).flows[0] == BLOB_DATA


def flip_byte(path, offset=1000):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), offset)


def truncate_file(path):
    os.truncate(path, 1000)


@pytest.mark.parametrize("damage_file", [os.unlink, truncate_file, flip_byte])
def test_read_recovers_a_damaged_blob(cluster, lead, senders, damage_file):
    spec = store_flow(lead, senders[0], BLOB_DATA)
    damage_file(*cluster.get_data_directory(0).glob("blob-*"))
    assert lead.read(spec).flows[0] == BLOB_DATA


def test_release_waits_for_the_recovery_of_an_earlier_read(cluster, lead, senders):
    async def read_and_release():
        async with await coflow.AsyncClient.connect(cluster.get_socket_path(0)) as client:
            return await asyncio.gather(client.read(spec), client.release(spec))

    spec = store_flow(lead, senders[0], BLOB_DATA)
    flip_byte(*cluster.get_data_directory(0).glob("blob-*"))
    assert asyncio.run(read_and_release())[0].flows[0] == BLOB_DATA
    with pytest.raises(coflow.NotFoundError):
        lead.read(spec)


def test_read_recovers_a_damaged_flow_in_the_log(cluster, lead, senders):
    spec = store_flow(lead, senders[0], BLOB_DATA[:500_000])
    cluster.restart_host(0)  # This empties the daemon's cache.
    for path in list_segments(cluster.get_data_directory(0)):
        if (offset := path.read_bytes().find(BLOB_DATA[:100])) >= 0:
            flip_byte(path, offset)
    assert lead.read(spec).flows[0] == BLOB_DATA[:500_000]
    assert re.search(r"flows_recovered +1 ", cluster.run_cli(0, "metrics").stdout)


@pytest.mark.parametrize("is_deleted_before_completion", [True, False])
def test_deleted_blob_is_rebuilt_without_a_read(
    cluster, lead, senders, is_deleted_before_completion
):
    spec = open_coflow(lead, 2)
    send = senders[0].send(spec, 0, BLOB_DATA)
    wait_until(lambda: re.search(r"flows_verified +1 ", cluster.run_cli(0, "metrics").stdout))
    (blob_path,) = cluster.get_data_directory(0).glob("blob-*")
    if is_deleted_before_completion:
        blob_path.unlink()
    senders[1].send(spec, 1, SMALL_DATA).wait(60)
    send.wait(60)
    if not is_deleted_before_completion:
        blob_path.unlink()
    wait_until(lambda: re.search(r"flows_recovered +1 ", cluster.run_cli(0, "metrics").stdout))
    cluster.kill_host(1)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.restart_host(0)
    cluster.start_host(1)
    assert lead.read(spec).flows[0] == BLOB_DATA


def test_flow_stays_readable_after_its_blob_is_truncated(cluster, lead, senders):
    flow = lead.read(store_flow(lead, senders[0], BLOB_DATA)).flows[0]
    (blob_path,) = cluster.get_data_directory(0).glob("blob-*")
    os.truncate(blob_path, 0)
    # The kernel reads the flow, so a page without a file gives EFAULT and not SIGBUS.
    copy_path = blob_path.parent.with_name("copy")
    copy_path.write_bytes(flow)
    assert copy_path.read_bytes() == BLOB_DATA


def test_reader_of_a_truncated_blob_raises_data_loss(cluster, lead, senders):
    reader = lead.read(store_flow(lead, senders[0], BLOB_DATA), use_readers=True).readers[0]
    reader.seek(-1000, os.SEEK_END)
    assert reader.read() == BLOB_DATA[-1000:]
    (blob_path,) = cluster.get_data_directory(0).glob("blob-*")
    os.truncate(blob_path, 0)
    reader.seek(0)
    with pytest.raises(coflow.DataLossError, match="flow 0"):
        reader.read()


@contextlib.contextmanager
def abort_file_system(mount_point):
    """ext4 then fails every write, as it does after a device error."""
    subprocess.run(["mount", "-o", "remount,abort", mount_point], check=True)
    yield


@contextlib.contextmanager
def freeze_file_system(mount_point):
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


@pytest.mark.parametrize("inject_fault", [abort_file_system, freeze_file_system])
def test_disk_fault_is_reported_and_calls_end(cluster, cluster_directory, senders, inject_fault):
    log_path = cluster_directory / "log"
    with mount_new_disk(cluster_directory, "ext4", 64 << 20) as disk, open(log_path, "w") as log:
        cluster.restart_host(0, "--data-directory", disk / "data", stderr=log)
        with coflow.Client(cluster.get_socket_path(0)) as lead:
            old_spec = store_flow(lead, senders[0], SMALL_DATA)
            with inject_fault(disk):
                spec = lead.create_spec(1_000_000, [0], timeout=0.1)
                lead.open_and_watch(spec, [0])
                send = senders[0].send(spec, 0, SMALL_DATA)
                wait_until(lambda: "event=store_failing" in log_path.read_text(), 30)
                assert re.search(r"store.is_failing +1", cluster.run_cli(0, "metrics").stdout)
                assert "cannot write" in cluster.run_cli(0, "doctor").stdout
                assert lead.read(old_spec).flows[0] == SMALL_DATA
                # run_cli raises an exception if a call does not end.
                cluster.run_cli(0, "cancel", str(spec))
                assert cluster.run_cli(0, "recv", str(spec), "-o", cluster_directory).returncode > 0
                cluster.run_cli(0, "release", str(old_spec))
                with pytest.raises(coflow.CoflowError):
                    send.wait(120)


def fill_disk(directory):
    """Takes all the free space, including what btrfs returns after a sync."""
    for index in range(4):
        with contextlib.suppress(OSError), open(directory / f"filler{index}", "wb", 0) as file:
            while True:
                file.write(bytes(1 << 20 if index == 0 else 4096))
        subprocess.run(["sync", "--file-system", directory], check=True)


@pytest.mark.parametrize("file_system_type", ["ext4", "btrfs"])
@pytest.mark.parametrize("flow_size", [300_000, 3_000_000])
def test_releases_free_a_disk_that_another_process_filled(
    cluster, cluster_directory, senders, file_system_type, flow_size
):
    with mount_new_disk(cluster_directory, file_system_type, 256 << 20) as disk:
        cluster.restart_host(0, "--data-directory", disk / "data")
        with coflow.Client(cluster.get_socket_path(0)) as lead:
            specs = [store_flow(lead, senders[0], BLOB_DATA[:flow_size]) for _ in range(20)]
            fill_disk(disk)
            for spec in specs:
                lead.release_lazily(spec)
            cluster.run_cli(0, "release", str(specs[-1])).check_returncode()
            wait_until(lambda: "cannot write" not in cluster.run_cli(0, "doctor").stdout)
            assert lead.read(store_flow(lead, senders[0], SMALL_DATA)).flows[0] == SMALL_DATA


def test_full_disk_is_reported_without_a_write(cluster, cluster_directory):
    def get_problem():
        return json.loads(cluster.run_cli(0, "metrics", "--json").stdout)["write_error"]

    with mount_new_disk(cluster_directory, "ext4", 64 << 20) as disk:
        cluster.restart_host(0, "--data-directory", disk / "data")
        assert not get_problem()
        fill_disk(disk)
        wait_until(lambda: "under 1048576 bytes free" in (get_problem() or ""))
        for path in disk.iterdir():
            if path.is_file():
                path.unlink()
        wait_until(lambda: not get_problem())
        cluster.stop_host(0)


def test_slow_start_extends_the_timeout_and_ends_on_sigterm(
    cluster, cluster_directory, senders, start_process
):
    with (
        FaultyMount(cluster_directory) as mount,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager,
    ):
        cluster.restart_host(0, "--data-directory", mount.path)
        with coflow.Client(cluster.get_socket_path(0)) as lead:
            for _ in range(100):  # Reading this log takes 5 s at 20 MB/s.
                store_flow(lead, senders[0], BLOB_DATA[:1_000_000])
        cluster.stop_host(0)
        manager.bind(str(cluster_directory / "notify"))
        manager.settimeout(60)
        with mount.inject_fault("slow"):
            daemon = start_process(
                cluster.build_daemon_command(0, "--data-directory", mount.path),
                env={"NOTIFY_SOCKET": manager.getsockname()},
                stderr=subprocess.PIPE,
            )
            assert manager.recv(100).startswith(b"EXTEND_TIMEOUT_USEC=")
            daemon.terminate()
            assert daemon.wait(60) == 0
            assert "event=started" not in daemon.stderr.read()
