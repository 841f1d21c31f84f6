# K1563: Closing a client drops a release that waits behind bulk Sends

Status: fixed
Severity: leaked quota

**Found by** the independent check of [the paced Sends](../shuffle-start.md), before their release.

**Symptom** A job calls `release_lazily` or `Cancel` during a shuffle, and closes its client. The released flows keep their quota until their retention ends.

**Cause** The close wrote only one burst of the `BulkSendQueue`, and the release was in a later one.

**Fix** The close writes the other requests before the Sends, which it fails anyway, and writes bursts until the queue is empty or the socket is full.

**Tests** `tests/reproductions/clients/close_drops_release_behind_bulk_sends.py`.
