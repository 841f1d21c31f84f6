# K90: A passed descriptor blocked the event loop

Status: fixed

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/unread_descriptor_blocks_daemon.py`).

**Symptom** Every gather of another user missed while the daemon waited in `close`.

**Cause** Closing a connection dropped the last reference to a lingering TCP socket in its queue.

**Fix** The event loop shuts a connection down, and a background thread closes it. Lingering sockets can still
occupy those threads, which delays the reuse of descriptors.

**Cost** A background task for each closed connection.

**Tests** `test_unread_lingering_socket_does_not_block_the_daemon`.
