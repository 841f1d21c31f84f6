# K54: An upgrade from 0.3.0 loses the success of a coflow whose receiver was down

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O12, B4: an upgrade from 0.3.0 loses the success of a coflow whose receiver was down. On 0.3.0 (--old-build-directory), host 1 syncs its flow and is stopped. The coflow completes, and after retry_period only the sender's copy records that. All hosts then start the new release. With --control, host 1 first returns on 0.3.0, where it learns of the success from the sender.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/upgrade_drops_outcome_of_copy.py`, expected to fail.
