"""Unshaped daemons on this machine, and the C++ programs that serve and call gathers on them."""

import contextlib
import dataclasses
import os
import pathlib
import subprocess
import tempfile
from collections.abc import Iterable, Iterator

SERVICE = "bench"

Command = list[object]


@contextlib.contextmanager
def start_process(command: Command, **options: object) -> Iterator[subprocess.Popen]:
    """The process is killed at the end of the block, and must not have failed before it."""
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
            if process.poll():
                raise subprocess.CalledProcessError(process.returncode, command[0])
        finally:
            process.kill()


@dataclasses.dataclass(frozen=True)
class Testbed:
    build_directory: pathlib.Path
    directory: pathlib.Path
    socket_paths: list[str]

    @property
    def cli_path(self) -> pathlib.Path:
        return self.build_directory / "bin/coflow"

    @property
    def reply_path(self) -> pathlib.Path:
        return self.directory / "reply"

    def create_reply(self, size: int) -> bytes:
        reply = os.urandom(size)
        self.reply_path.write_bytes(reply)
        return reply

    def list_shards(self, shard_count: int) -> list[int]:
        """Host 0 is the caller, and the others share the shards."""
        return [1 + index % (len(self.socket_paths) - 1) for index in range(shard_count)]

    @contextlib.contextmanager
    def start_shards(self, command: Iterable[object] = ()) -> Iterator[None]:
        """`command` serves SERVICE and then prints a line. The default is a C++ handler."""
        command = list(command) or [self.cli_path, "serve", SERVICE, "-f", self.reply_path]
        with contextlib.ExitStack() as stack:
            for path in self.socket_paths[1:]:
                options = {"stdout": subprocess.PIPE, "env": os.environ | {"COFLOW_SOCKET": path}}
                stack.enter_context(start_process(command, **options)).stdout.readline()
            yield

    def build_caller_command(
        self, shards: list[int], timeout_ms: int, count: int, interval_ms: int
    ) -> Command:
        program = self.build_directory / "bin/gather_bench"
        return [
            program,
            self.socket_paths[0],
            self.reply_path,
            timeout_ms,
            count,
            interval_ms,
            *shards,
        ]


@contextlib.contextmanager
def start_testbed(build_directory: pathlib.Path, host_count: int) -> Iterator[Testbed]:
    with tempfile.TemporaryDirectory() as directory:
        socket_paths = [f"{directory}/cluster/host{index}.sock" for index in range(host_count)]
        testbed = Testbed(build_directory, pathlib.Path(directory), socket_paths)
        options = ["--directory", f"{directory}/cluster"]
        up_options = [f"--hosts={host_count}", "--link-mbps=10000", "--no-shaping"]
        subprocess.check_output([testbed.cli_path, "cluster", "up", *options, *up_options])
        try:
            yield testbed
        finally:
            subprocess.check_output([testbed.cli_path, "cluster", "down", *options])
