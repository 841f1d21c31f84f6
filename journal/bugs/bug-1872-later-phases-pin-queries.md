# K1872: A query's later phases pin the following queries to one replica

Status: fixed
Severity: uneven load

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** With as many phases as replicas, one replica gets every query.

**Cause** Gathers with `preferred_hosts` advanced the counter of turns that first phases use.

**Fix** They have a counter of their own.

**Tests** `GatherTest.LaterPhasesDoNotTakeTheTurnsOfFirstPhases`, and `tests/reproductions/operations/later_phases_pin_queries_to_one_replica.py`.
