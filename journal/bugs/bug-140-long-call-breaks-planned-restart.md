# K140: One long call makes a planned restart fail short gathers that start after SIGTERM

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/gather`.

**Symptom.** O10, Q14: one long call makes a planned restart fail short gathers that start after SIGTERM. Host 0 serves one call of 15 s, and also leads gathers of about 50 ms. After SIGTERM it keeps starting those gathers for 10 s, and then exits in the middle of the latest ones, which end as node_lost. Each of their shards has two other replicas, and every setting is the default. The control has the same restart without the long call.

**Cause.** Gathers started for as long as a call ran, up to the moment of the exit.

**Fix.** The wait for calls ends a tenth of the stop's time earlier, at most 500 ms. New gathers are then left to the next
daemon, and the running ones get the remaining time.

**Cost.** A call has 9.5 s instead of 10 s. A gather that runs for over 500 ms can still be ended.

**Tests.** `test_long_call_does_not_end_the_gathers_of_a_stopping_daemon`,
`tests/reproductions/gather/long_call_breaks_planned_restart.py`.
