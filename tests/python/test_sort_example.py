"""examples/distributed_sort.py, against sort(1)."""

import json
import os
import pathlib
import random
import subprocess
import sys

import pytest
from conftest import HOST_COUNT, wait_until

EXAMPLE_PATH = pathlib.Path(__file__).parents[2] / "examples/distributed_sort.py"


@pytest.fixture
def link_mbps():
    """Slow, so that a restart falls within the shuffle."""
    return 10


@pytest.fixture
def start_sort(cluster, start_process, tmp_path):
    def start(content):
        (tmp_path / "input").write_bytes(content)
        socket_paths = map(cluster.get_socket_path, range(HOST_COUNT))
        return start_process(
            [sys.executable, EXAMPLE_PATH, tmp_path / "input", tmp_path / "output", *socket_paths]
        )

    return start


def check_output_file(process, directory):
    assert process.wait(timeout=240) == 0
    command = ["sort", directory / "input"]
    expected = subprocess.check_output(command, env=os.environ | {"LC_ALL": "C"})
    assert (directory / "output").read_bytes() == expected


@pytest.mark.parametrize(
    "content",
    [b"", b"\n", b"b\na", b"same\n" * 1000, b"a\tb\r\n\n\xff\na\n\0\n" * 100],
    ids=["empty", "blank_line", "no_final_newline", "equal_keys", "binary"],
)
def test_matches_sort(start_sort, tmp_path, content):
    check_output_file(start_sort(content), tmp_path)


@pytest.mark.parametrize("host_id", [0, 1], ids=["lead", "other_host"])
def test_survives_a_daemon_restart(start_sort, cluster, build_directory, tmp_path, host_id):
    content = random.Random(1).randbytes(12_000_000)  # A newline every 256 bytes, on average.
    process = start_sort(content)
    spec = process.stdout.readline().split()[1]

    def read_report():
        command = [build_directory / "bin/coflow", "explain", "--json", spec]
        environment = os.environ | {"COFLOW_SOCKET": cluster.get_socket_path(host_id)}
        return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE).stdout)

    def is_receiving_from_peers():
        return read_report().get("received_bytes", 0) > len(content) / 6

    wait_until(is_receiving_from_peers)
    assert read_report()["status"] != "complete"
    cluster.kill_host(host_id)
    cluster.start_host(host_id)
    check_output_file(process, tmp_path)
