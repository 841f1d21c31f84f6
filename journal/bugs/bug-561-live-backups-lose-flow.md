# K561: After the restore of a backup that lacks blobs, the gauges are 0, and the next restore loses flows

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom.** An archive of a running daemon's directory has a flow's record but not its blob. The receiver and then
the sender are restored, with all gauges at 0 in between, and `Read` fails with `data_loss` (B4, O15).

**Cause.** A starting host counted each flow and copy in its log as stored. Only the scrubber found a missing or short
blob, seconds or minutes later.

**Fix.** The replay compares each record with the size of its blob. A missing or short one counts as a failed read
before any gauge can be 0, and is rebuilt.

**Cost.** None.

**Tests.** `RestoreWithoutBlobTest`. Script: `operations/live_backups_lose_flow`.
