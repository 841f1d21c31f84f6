# K1230: A `recover` that finds only an outdated list of registrars lets a second disk loss undo a release

Status: fixed
Severity: wrong answer

**Found by** reading the design of the [registrars](../registrars.md), and reproduced on real daemons by a model-run review.

**Symptom.** Four of nine hosts stop, and host 0 removes them from its witness set. Host 0 loses its disk, and only those four respond. `coflow recover` succeeds, and a job releases a flow.
Host 0 loses its disk again, and only the other four respond. `Read` delivers the released flow with the status `complete`. No cluster file changes, and no disk is rolled back.

**Cause.** A running owner drops silent registrars freely, so the old list of eight and the current list of four have disjoint quorums. The recovery tells half of the old list and half of the first 13 candidates,
none of which is in the current list. The next directory hears the whole current list, and resumes the superseded history.

Three hosts show the same kind without any change of the list: two recoveries on empty disks each tell a different one of the two registrars, and a third disk resumes the first recovery.

**Fix.** A recovery that may not know the latest list requests a [`recovery_id`](../registrars.md#the-recovery-id) in the cluster file, and the owner resumes no set without it.

**Tests.** `SupersededHistoryTest.RecoveryFindsOnlyAnOutdatedListOfRegistrars`, `RecoveryIdTest`. Script: `history/outdated_registrars_undo_release`.
