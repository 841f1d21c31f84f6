# K53: A reload that omits a stopped receiver for 6 s makes the lead forget a success

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** S15, B4: a reload that omits a stopped receiver for 6 s makes the lead forget a success. Host 1 syncs its flow and is stopped. The coflow then completes, and the last Send succeeds. The lead reloads a cluster file without host 1, and the correct file 6 s later. Host 1 starts again after retry_period, with its disk intact. With --control, both reloads have the correct file.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/omitted_receiver_never_learns_success.py`, expected to fail.
