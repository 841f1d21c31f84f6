# K901: A restored lead misses a complete coflow although the old receiver of a move knows the success

Status: fixed
Severity: wrong answer

**Found by** seeds 71000397, 74040174 and 74070181 of the simulator's `many-disks` campaign.

**Symptom.** `P2/conflict`, beyond the fault model. A lead, its witnesses and the receivers lose a success, and the lead then reports
`missed`.

**Cause.** A host whose flows were moved records the outcome too, but a resuming lead polled only the current receivers.

**Fix.** It also polls the old receivers that are in the cluster file.

**Cost.** If one of them is down, the coflow resumes up to an eighth of `outcome_timeout` later, or an eighth of its time left if that is
less.

**Tests.** `RestoredLeadTest.OldReceiverOfAMoveReportsTheSuccess`, which failed without the fix. The three seeds pass.
