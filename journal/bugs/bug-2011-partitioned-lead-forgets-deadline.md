# K2011: A lead that reboots during a partition misses a bulk coflow long before its deadline

Status: fixed
Severity: other

**Found by** random orders of removals and restarts in the simulator (`UndoneRemovalTest`), in 2 of 4,000 seeds.

**Symptom** A lead is cut off for more than 10 s, and reboots. After the heal, its bulk coflow misses with the reason `deadline`, although an hour is left and no witness has rebooted.

**Cause** The lead wrote its fact again during the partition, to correct the deadline. `FactLog::ExportTime` omits each witness without a session, so the newest fact had only the lead's own clock.

**Fix** `DeadlineRecord` keeps the earlier value of a witness that has no session. That value is still no later than the deadline.

**Tests** `LostClockTest.LeadThatRebootsDuringAPartitionKeepsTheDeadline`.
