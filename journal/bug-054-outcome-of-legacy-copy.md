# K54: An upgrade from 0.3.0 drops the success that only a copy records

Status: open

**Found by** the independent, model-run test of operations.

**Symptom.** `Read` is `outcome_unknown` if the receiver was down from the completion until the upgrade.

**Cause.** The replay ignores the outcome of a `legacy::CopyRecord`.

**Fix.** None yet.

**Cost.** None.

**Tests.** `tests/reproductions/operations/upgrade_drops_outcome_of_copy.py`.
