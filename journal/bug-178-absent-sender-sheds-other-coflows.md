# K178: Coflows that miss because a job never sends get healthy ones shed, on an idle cluster

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** R7, B14: coflows that miss because a job never sends get healthy ones shed, on an idle cluster. There are 25 coflows of 2 KB a second. With --control, every flow is sent.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/absent_sender_sheds_other_coflows.py`, expected to fail.
