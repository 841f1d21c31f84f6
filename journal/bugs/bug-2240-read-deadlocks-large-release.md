# K2240: A `Read` and a `Release` of many flow ids can wait for each other without a timeout

Status: fixed
Severity: hang (regression since 0.7.0)

**Found by** the independent, model-run test of the last fixes for replicas, releases and shards. Release 0.7.0 does not have it.

**Symptom** A `Release` of over 1,024 flow ids never returns, and neither does any `Read` of that coflow on the host, from any client. Two uses cause it. Threads of one client read and release while the
client is at `max_queued_bytes` (64 KiB in the script; one run with the default passed). Or, with default settings, a job cancels two `Read`s that enclose a `Release`, and then makes the large one.

**Cause** From a reading of the code: `Readers::AnswerRequests` orders a client's requests by their ids. A `Release` waits for a `Read` with a lower id, and since the fix of [K2200](bug-2200-read-overtakes-large-release.md) every `Read` waits
for a `Release` that is between slices. If the `Read` with the lower id arrives after the first slice, both wait, and neither has a timer. `DaemonConnection::Submit` allocates the id before it waits for capacity,
and `ReleaseQueue` sends a deferred, abandoned `Read` after a later `Release`.

**Fix** Only the first slice of a `Release` waits for reads.

**Tests** `OrphanTest.ReleaseContinuesAfterAReadWithALowerIdHasArrivedBetweenItsSlices`. Scripts: `clients/cancelled_read_deadlocks_large_release` and `clients/concurrent_read_deadlocks_large_release`.
