# K2203: Closing an embedded node drops a part of a large lazy release

Status: fixed
Severity: leaked quota

**Found by** the independent, model-run test of the fixes for releases and control traffic. Release 0.7.0 has it too.

**Symptom** A job with an embedded node releases 8,000 flows with `release_lazily`, and closes its client. After the next start, `Read` returned about 4,500 of them in three of three runs, and they keep their quota.
A release of 3,000 flows survives, and so does one behind a full socket ([U33](bug-u33-close-drops-release-behind-full-socket.md)). No `Release` that has succeeded is undone.

**Cause** From a reading of the code: a `Release` writes about 3,500 flows for each commit, as in [K2121](bug-2121-failed-large-release-is-reported.md), and the node's stop does not wait for the remaining commits.

**Fix** A stop applies the remaining ids of each release that has begun, and writes the remaining parts, before its last sync.

**Cost** That step visits every holding once.

**Tests** `OrphanTest.ShutdownWritesTheRestOfALargeRelease`, `history/embedded_close_drops_large_release`.
