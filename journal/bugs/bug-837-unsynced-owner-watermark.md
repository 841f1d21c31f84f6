# K837: One restored backup and a restart undo a release

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of operations.

**Symptom.** S9. A receiver catches up, and erases the expired record of a release or has lost it with its disk. It restarts
within 5 s, while its read quorum has only replicas from before the release. The flow is delivered again.

**Cause.** The owner stored its own watermark 5 s after its catch-up. Its next incarnation therefore took the old manifest for one
that it had lost. K66 had fixed that only for witnesses.

**Fix.** An owner that has had facts syncs its watermark before it has caught up. Before it erases a fact, it also appends a
watermark that covers it. An owner that cannot write still goes on without either.

**Cost.** One more sync in each such catch-up.

**Tests.** `LostCommitTest.OwnerThatRestartsAfterItsCatchUpKeepsAnErasedRelease`, which failed without the fix. Scripts:
`operations/one_backup_undoes_release`, `operations/unsynced_owner_watermark_undoes_release`, and for a lead's success
`operations/one_backup_turns_complete_into_missed`.
