# K760: A coflow without flows at the first upgrade that completes after the rollback is still lost at the second

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** B4, O12; the fix of K727 is incomplete. A bulk coflow is open at the upgrade from 0.3.0, before its first flow. It completes
on 0.3.0 after a rollback of all hosts but one of the lead's witnesses. After the next upgrade, with `--confirm-rollback`, the lead reports
`outcome_unknown`. A `Read` of the lead's own flows fails likewise, and returns no flow with `allow_unknown_status`. Other receivers deliver theirs.
It failed in 2 of 2 runs, and so does the script of K727. With all hosts rolled back it holds.

**Cause.** A conversion decided once for each key: it skipped a coflow whose key it had recorded, or that had a fact. After a
rollback, 0.3.0 continues such coflows, so the log can be ahead of the facts.

**Fix.** The log is merged with the facts like a replica. At the lead and at the receiver, each coflow takes the later state of the two
sides, and the releases of both. The lasting record lists what was converted (a manifest, a success, a release) instead of keys, so it only keeps
a backup from repeating a change. Flows that one side has and the other may have released are quarantined. This also fixes K721 and K727.

**What failed.** The earlier fixes of K721 and K727 each exempted one case from the skipping.

**Cost.** Up to 20 more bytes for each converted coflow in the lasting record. The flows need `--confirm-rollback`, because an older backup
can hold the same records. If the two releases ended a coflow differently, the success wins, since `Send`s have relied on it.

**Tests.** `ConversionTest.BackupFromBeforeTheSuccessUndoesNoRelease`.
A rollback is no longer supported: such a directory is refused, as in [K920](bug-920-rollback-redelivers-resumed-coflow.md), and the merge is deleted with its tests.
