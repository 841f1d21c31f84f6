# K36: a reload that omits a receiver erases its copies

Status: fixed

**Found by** the independent, model-run test of operations, and that of retention.

**Symptom.** Holders that ran for 3 s with a cluster file without the receiver erased its older copies, with all gauges
at 0.

**Cause.** Absence from the file counted as removal, and `copy_retention` was measured from the creation of a copy.

**Fix.** Only `removed_host_ids` starts that retention, and it runs from the first heartbeat that sees the declaration.
The same mistake let a drain end with the last copy of an omitted receiver, and made a missing flow lost if its holder
was omitted. A drain now waits for two partners, and the flow stays missing.

**Cost.** The copies for a lost host stay until it is declared removed. A restart of the holder restarts the retention.
So `held_copies` stays above 0 for `copy_retention` after a removal. `HolderGaugeTest` shows that it then reaches 0.

**Tests.** `RebuildTest.OmittedReceiverKeepsItsCopies`, `RebuildTest.CopyRetentionOfARemovedReceiverStartsAtItsRemoval`,
`RebuildTest.DrainWaitsForTheCopiesOfAnOmittedReceiver`,
`tests/reproductions/operations/omitted_host_loses_old_copies.py`,
`tests/reproductions/retention/reload_erases_old_copies.py`.
