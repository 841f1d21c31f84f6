# U33: Closing a client drops a lazy release that waits behind a full socket

Status: fixed
Severity: leaked quota

**Found by** a reading of the paced Sends. [K1563](bug-1563-close-drops-queued-release.md) had fixed only the case in which the requests fit in the socket.

**Symptom** A job starts 10 MB of `Send`s, calls `release_lazily` and closes its client. The flows keep their quota until their retention ends, with or without pacing.

**Cause** The close wrote only what the socket took at once.

**Fix** With an unfinished `Release`, the close first moves the paced `Send`s behind it, and waits until the socket has taken what is being written.

**Cost** Such a close takes up to 10 s while the daemon is paused and the socket is full. One from a callback cannot wait, and still drops the release, whose callback gets `kUnavailable`.

**Tests** `test_release_behind_a_full_socket_survives_close`.
