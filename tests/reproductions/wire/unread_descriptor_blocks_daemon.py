#!/usr/bin/python3
"""X6, R9, A28: a malformed client message closes only its own connection.

uid 1001 sends a malformed frame, and then the descriptor of a loopback TCP socket that has unsent bytes
and an SO_LINGER of 20 s. uid 1002 then runs gathers for 6 s. The control does not set SO_LINGER.
"""

import contextlib
import socket
import struct

import support

DURATION = 6
LINGER_SECONDS = 20
REQUEST_COUNT = 4000
GET_INFO_COMMAND = 0


def send_socket_descriptor(coflow, pipe, socket_path, sets_linger):
    listener = socket.create_server(("127.0.0.1", 21999))
    connection = support.RawClient(socket_path)
    # Their unread replies pause the daemon's reads until this process has closed its own descriptor.
    requests = b"".join(
        support.encode_frame(
            support.ADMIN_REQUEST_FRAME,
            support.encode_unsigned(1 + index, GET_INFO_COMMAND) + support.encode_string(b"{}"),
        )
        for index in range(REQUEST_COUNT)
    )
    with socket.create_connection(listener.getsockname()) as tcp_socket:
        tcp_socket.setblocking(False)
        tcp_socket.send(bytes(8 << 20))
        linger = struct.pack("ii", sets_linger, LINGER_SECONDS)
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        connection.socket.settimeout(
            None
        )  # With a timeout, a send waits for a nearly empty buffer.
        connection.socket.sendall(requests + b"\xff" * 70_000)
        socket.send_fds(connection.socket, [b"\xff"], [tcp_socket.fileno()])
    with contextlib.suppress(ConnectionError):
        for _ in range(2 * REQUEST_COUNT):
            connection.receive_frames()
    pipe.send("sent")
    pipe.recv()


def check_promise(arguments):
    with support.Cluster(arguments.build_directory, 2) as cluster:
        lead_path, shard_path = map(cluster.get_socket_path, range(2))
        caller = cluster.start_job(1002, support.run_short_gathers, lead_path, DURATION)
        support.receive_result(cluster.start_job(1002, support.serve_sized_replies, shard_path))
        support.receive_result(caller)
        sender = cluster.start_job(1001, send_socket_descriptor, lead_path, not arguments.control)
        support.receive_result(sender)
        caller.send("start")
        counts = support.receive_result(caller)
        with open(f"/proc/{cluster.daemons[0].pid}/wchan") as wchan_file:
            wait_channel = wchan_file.read()
    return (
        counts["missed"] > counts["complete"],
        f"the gathers of uid 1002: {counts}; the daemon's main thread waits in {wait_channel}",
    )


if __name__ == "__main__":
    support.run_reproduction(check_promise, __doc__)
