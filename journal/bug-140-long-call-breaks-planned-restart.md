# K140: One long call makes a planned restart fail short gathers that start after SIGTERM

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** O10, Q14: one long call makes a planned restart fail short gathers that start after SIGTERM. Host 0 serves one call of 15 s, and also leads gathers of about 50 ms. After SIGTERM it keeps starting those gathers for 10 s, and then exits in the middle of the latest ones, which end as node_lost. Each of their shards has two other replicas, and every setting is the default. The control has the same restart without the long call.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/gather/long_call_breaks_planned_restart.py`, expected to fail.
