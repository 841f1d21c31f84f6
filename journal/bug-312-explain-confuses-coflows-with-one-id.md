# K312: `explain SPEC` reports the reason, timeline and cause of a later coflow with the same id

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O24: `explain SPEC` reports the reason, timeline and cause of a later coflow with the same id. A coflow misses its deadline because its job never sends. It is opened again under the same id, and that coflow is refused by the receiver, which is now draining. `explain` with the first spec must say "deadline", as `status` does. With --control, the second coflow has another id.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/explain_confuses_coflows_with_one_id.py`, expected to fail.
