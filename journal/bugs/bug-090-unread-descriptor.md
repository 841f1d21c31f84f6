# K90: A passed descriptor blocked the event loop

Status: partly fixed
Remaining: Lingering sockets of a local user can keep an embedded node with a `socket_path` from closing its connections.

**Found by** the independent, model-run test of the wire and socket protocols
(`tests/reproductions/wire/unread_descriptor_blocks_daemon.py`).

**Symptom** Every gather of another user missed while the daemon waited in `close`.

**Cause** Closing a connection dropped the last reference to a lingering TCP socket in its queue.

**Fix** The event loop shuts a connection down, and a background thread closes it. Four lingering sockets then occupied those threads, so the daemon freed no further descriptor.
In `coflowd`, a timer's signal now interrupts such a close after 1 ms.

Clearing `SO_LINGER` cannot work, because the socket can be inside other queued sockets. Nor can a queue for each user, because a refused connection must be closed too.

**What remains** An embedded node installs no signal handler, and the kernel discards an ignored signal.

**Cost** A background task and a timer for each closed connection.

**Tests** `test_unread_lingering_socket_does_not_block_the_daemon`, and `test_lingering_sockets_do_not_delay_other_closes`, whose embedded case is expected to fail.
