# K66: A release that has returned survives an old disk

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S9, O15, O5: a release that has returned survives an old disk. A flow is released, and its facts are erased after retry_period. Three hosts are added and become the receiver's witnesses. Once every gauge is 0, all daemons stop with SIGTERM. They start again, the receiver from a backup that precedes the release. With --control, they stop 10 s later.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/release_undone_by_unsynced_watermark.py`, expected to fail.
