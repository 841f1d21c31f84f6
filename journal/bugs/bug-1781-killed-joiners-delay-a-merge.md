# K1781: Killed joiners delay the merge after a partition

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and the directory.

**Symptom.** After 150 joiners had been killed, gathers by id failed for 34 s and more after a partition had healed.

**Cause.** Each host contacted one lost host a second, drawn from all of them.

**Fix.** `LostHosts` has one budget for listed hosts and seeds, and others for joiners. A host sends up to 20 digests a second instead of one; what reaches one lost host is unchanged.

**Tests.** `AbsenceTest.KilledJoinersDoNotDelayAMerge`. Script: `operations/killed_joiners_delay_merge`.
