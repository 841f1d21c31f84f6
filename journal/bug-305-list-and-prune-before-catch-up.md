# K305: `list` answers from a restored disk before the host has caught up, and `prune` does nothing

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O15, B5: `list` answers from a restored disk before the host has caught up, and `prune` does nothing. Host 0 receives coflows 1 and 2 and is backed up. Coflow 1 is released and coflow 3 completes. All daemons are killed, as by a power loss, and host 0 is restored and starts first. `list` and `prune` must fail, or show exactly coflows 2 and 3 as complete. With --no-restore, host 0 keeps its disk. With --control, the other hosts start too.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/list_and_prune_before_catch_up.py`, expected to fail.
