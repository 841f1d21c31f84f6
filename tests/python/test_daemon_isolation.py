"""What one user or one way of starting a daemon must not do to the others."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys

import pytest
from conftest import wait_until
from host_support import skip_unless_command_succeeds, store_flow

import coflow


def test_closed_standard_descriptors_are_not_reused(cluster, senders):
    cluster.restart_host(0, prefix=["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"])
    with coflow.Client(cluster.get_socket_path(0)) as lead:
        assert lead.read(store_flow(lead, senders[0], b"data")).flows[0] == b"data"
        for number in range(3):
            assert os.readlink(f"/proc/{cluster.get_process(0).pid}/fd/{number}") == "/dev/null"


def test_service_name_with_incomplete_utf8_is_not_found(cluster):
    result = cluster.run_cli(0, "gather", b"caf\xe9", "1", "--timeout", "30s", "--json")
    assert "not_found" in result.stdout + result.stderr
    assert cluster.get_process(1).poll() is None


def pass_lingering_socket(connection, listener, prefix):
    """The receiver's close of the passed socket waits for 200 s, or until `listener` is closed."""
    with socket.create_connection(listener.getsockname()) as lingering_socket:
        lingering_socket.setblocking(False)
        lingering_socket.send(bytes(8 << 20))
        lingering_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 200))
        connection.sendall(prefix)
        socket.send_fds(connection, [b"\xff"], [lingering_socket.fileno()])


def test_unread_lingering_socket_does_not_block_the_daemon(cluster, lead, senders):
    daemon = cluster.get_process(0)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket(
        socket.AF_UNIX
    ) as connection:
        daemon.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, daemon.pid, os.WSTOPPED)
        connection.connect(cluster.get_socket_path(0))
        pass_lingering_socket(connection, listener, b"\xff" * 70_000)
        daemon.send_signal(signal.SIGCONT)
        assert connection.recv(1)
        assert lead.read(store_flow(lead, senders[0], b"data")).flows[0] == b"data"


EMBEDDED_NODE_SOURCE = """
import signal, sys, coflow
with coflow.Client.start_embedded(sys.argv[1], 0, socket_path=sys.argv[2]):
    print(flush=True)
    signal.pause()
"""


@pytest.mark.parametrize(
    "is_embedded", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="K90"))]
)
def test_lingering_sockets_do_not_delay_other_closes(
    cluster, cluster_directory, start_process, is_embedded
):
    node, socket_path = cluster.get_process(0), cluster.get_socket_path(0)
    if is_embedded:
        cluster.stop_host(0)
        arguments = cluster_directory / "cluster.toml", socket_path
        node = start_process([sys.executable, "-c", EMBEDDED_NODE_SOURCE, *arguments])
        node.stdout.readline()

    def count_sockets():
        links = subprocess.run(["ls", "-l", f"/proc/{node.pid}/fd"], capture_output=True).stdout
        return links.count(b"socket:")

    socket_count = count_sockets()
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as stack:
        node.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.pid, os.WSTOPPED)
        connections = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(12)]
        for index, connection in enumerate(connections):
            connection.connect(str(socket_path))
            # After the longer prefix, the node closes the connection before it reads the socket.
            pass_lingering_socket(connection, listener, b"\xff" * (index % 2 * 70_000))
            connection.shutdown(socket.SHUT_WR)
        node.send_signal(signal.SIGCONT)
        for connection in connections:
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):
                    pass
        wait_until(lambda: count_sockets() <= socket_count, timeout=5 if is_embedded else 60)


# Each thread reserves a stack of this size, so a limit on the address space limits the threads.
STACK_BYTES = 1 << 30


def build_thread_limit_prefix(thread_count):
    limit_bytes = thread_count * STACK_BYTES + STACK_BYTES * 9 // 10
    return ["env", "MALLOC_ARENA_MAX=1", "prlimit", f"--stack={STACK_BYTES}", f"--as={limit_bytes}"]


def test_daemon_that_cannot_start_its_threads_exits_with_an_error(cluster):
    cluster.stop_host(0)
    for thread_count in range(6):
        command = [*build_thread_limit_prefix(thread_count), *cluster.build_daemon_command(0)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert result.returncode == 1 and "event=failed" in result.stderr, result
    cluster.start_host(0)


def test_embedded_node_that_cannot_start_its_threads_raises(cluster, cluster_directory):
    program = """
import coflow, sys
try:
    coflow.Client.start_embedded(sys.argv[1], "host0").close()
except coflow.ResourceExhaustedError:
    sys.exit(7)
"""
    cluster.stop_host(0)
    command = [sys.executable, "-c", program, cluster_directory / "cluster.toml"]
    thread_count = 0
    while exit_code := subprocess.call(
        [*build_thread_limit_prefix(thread_count), *command], timeout=120
    ):
        assert exit_code == 7 and thread_count < 40
        thread_count += 1
    assert thread_count > 4


def test_sighup_at_the_start_of_main_does_not_end_the_daemon(cluster):
    prefix = ["strace", "-D", "-o/dev/null", "-etrace=fcntl", "-einject=fcntl:signal=SIGHUP:when=1"]
    skip_unless_command_succeeds(*prefix, "true")
    cluster.restart_host(0, prefix=prefix)
    assert cluster.run_cli(0, "status").returncode == 0
