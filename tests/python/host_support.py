"""Helpers for the tests of the daemon's boundary with the operating system."""

import contextlib
import ctypes
import itertools
import os
import pathlib
import subprocess
import sys

import pytest
from conftest import wait_until

CLONE_NEWNS = 0x20000
_coflow_ids = itertools.count(1)


def open_coflow(lead, flow_count=1, timeout=60):
    spec = lead.create_spec(next(_coflow_ids), range(flow_count), timeout=timeout)
    lead.open(spec, range(flow_count))
    return spec


def store_flow(lead, sender, data):
    """Completes a coflow of one flow, and returns its spec."""
    spec = open_coflow(lead)
    sender.send(spec, 0, data).wait(60)
    return spec


def skip_unless_command_succeeds(*command):
    """Runs `command`, whose failure means that a privilege, a tool or kernel support is absent."""
    try:
        subprocess.run(command, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"cannot run {command[0]}: {error}")


def enter_private_mount_namespace():
    """Makes later mounts invisible to other processes, and ends them with this one."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        pytest.skip("mounting needs CAP_SYS_ADMIN")
    skip_unless_command_succeeds("mount", "--make-rprivate", "/")


@contextlib.contextmanager
def mount_new_disk(directory, file_system_type, size):
    """Yields the mount point of an empty file system in an image file of `size` bytes."""
    enter_private_mount_namespace()
    image, mount_point = directory / "image", directory / "disk"
    mount_point.mkdir()
    with open(image, "wb") as file:
        file.truncate(size)
    skip_unless_command_succeeds(f"mkfs.{file_system_type}", "-q", image)
    skip_unless_command_succeeds("mount", "-o", "loop", image, mount_point)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


class FaultyMount:
    """Runs faulty_file_system.py, with its files under `directory`."""

    def __init__(self, directory):
        self.path = directory / "mount"
        self._directory = directory

    def __enter__(self):
        pytest.importorskip("fusepy")
        enter_private_mount_namespace()
        backing_directory = self._directory / "backing"
        for path in (self.path, backing_directory):
            path.mkdir()
        script = pathlib.Path(__file__).with_name("faulty_file_system.py")
        self._server = subprocess.Popen(
            [sys.executable, script, backing_directory, self.path, self._directory]
        )
        wait_until(lambda: os.path.ismount(self.path) or self._server.poll() is not None)
        if self._server.returncode is not None:
            pytest.skip("cannot mount a FUSE file system")
        return self

    def __exit__(self, *exception):
        self._server.kill()
        self._server.wait()
        subprocess.run(["umount", "--lazy", self.path], check=True)

    @contextlib.contextmanager
    def inject_fault(self, name):
        (self._directory / name).touch()
        try:
            yield
        finally:
            (self._directory / name).unlink()
