"""A FUSE file system that mirrors a directory and injects faults.

Usage: faulty_file_system.py BACKING_DIRECTORY MOUNT_POINT CONTROL_DIRECTORY

A fault is active while a file with its name exists in CONTROL_DIRECTORY: `stall` blocks every
operation, `read_error` fails reads with EIO, and `slow` limits reads to 20 MB/s.
"""

import errno
import os
import pathlib
import sys
import threading
import time

import fusepy

SLOW_BYTES_PER_SECOND = 20e6


class FaultyFileSystem(fusepy.Operations):
    use_ns = True

    def __init__(self, backing_directory, control_directory):
        self._backing_directory = backing_directory
        self._control_directory = pathlib.Path(control_directory)
        self._device_lock = threading.Lock()

    def __call__(self, operation, path, *arguments):
        while self._has_fault("stall"):
            time.sleep(0.01)
        return super().__call__(operation, self._backing_directory + (path or ""), *arguments)

    def _has_fault(self, name):
        return (self._control_directory / name).exists()

    def getattr(self, path, descriptor=None):
        status = os.lstat(path)
        return {key: getattr(status, key) for key in ("st_mode", "st_nlink", "st_size")}

    def readdir(self, path, descriptor):
        return [".", "..", *os.listdir(path)]

    def open(self, path, flags):
        return os.open(path, flags)

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, size, offset, descriptor):
        if self._has_fault("read_error"):
            raise fusepy.FuseOSError(errno.EIO)
        if self._has_fault("slow"):
            with self._device_lock:
                time.sleep(size / SLOW_BYTES_PER_SECOND)
        return os.pread(descriptor, size, offset)

    def write(self, path, data, offset, descriptor):
        return os.pwrite(descriptor, data, offset)

    def truncate(self, path, size, descriptor=None):
        os.truncate(path, size)

    def release(self, path, descriptor):
        os.close(descriptor)

    def rename(self, path, new_path):
        os.rename(path, self._backing_directory + new_path)

    def unlink(self, path):
        os.unlink(path)


if __name__ == "__main__":
    fusepy.FUSE(FaultyFileSystem(sys.argv[1], sys.argv[3]), sys.argv[2], foreground=True)
