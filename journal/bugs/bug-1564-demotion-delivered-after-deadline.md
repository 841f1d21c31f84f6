# K1564: The watcher of a stored coflow gets `demoted` after the deadline

Status: fixed
Severity: late notice

**Found by** two runs on 2,000 hosts, which had one each, on machines that lost over a vCPU. Release 0.6.0 has it too.

**Symptom** A watcher's callback starts after the deadline, with the status `demoted`.

**Cause** The session checks a demotion against the deadline when it reads it. The update can then wait behind other callbacks, or for a CPU. Only a gather read the clock again.

**Fix** `StandbyNotifier` reads the clock while it holds the callback lock, and delivers a late demotion as `at_risk`. That notice is still late if it is the first, which is K12 and K14.

**Tests** `tests/reproductions/clients/demotion_is_delivered_after_deadline.py` and `StandbyNotifierTest.DeliversNoDemotionAfterTheDeadline`.
