"""What one user or one way of starting a daemon must not do to the others."""

import os
import signal
import socket
import struct

from host_support import store_flow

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


def test_unread_lingering_socket_does_not_block_the_daemon(cluster, lead, senders):
    daemon = cluster.get_process(0)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket(
        socket.AF_UNIX
    ) as connection:
        daemon.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, daemon.pid, os.WSTOPPED)
        connection.connect(cluster.get_socket_path(0))
        with socket.create_connection(listener.getsockname()) as lingering_socket:
            lingering_socket.setblocking(False)
            lingering_socket.send(bytes(8 << 20))
            lingering_socket.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 200)
            )
            connection.sendall(b"\xff" * 70_000)
            socket.send_fds(connection, [b"\xff"], [lingering_socket.fileno()])
        daemon.send_signal(signal.SIGCONT)
        assert connection.recv(1)
        assert lead.read(store_flow(lead, senders[0], b"data")).flows[0] == b"data"
