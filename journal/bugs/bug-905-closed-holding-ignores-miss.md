# K905: A receiver that has given up on the lead never records the miss

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S19. After a partition, `GetStatus` on a receiver says `missed`, but `Read` fails with `outcome_unknown`.

**Cause.** `Receiver::HandleStatus` recorded a late outcome only in a released holding, not in an expiring one.

**Fix.** It records it in both, with the length of the list after a move.

**Cost.** None.

**Tests.** `SilenceTest.ReceiverThatGaveUpOnTheLeadRecordsALateMiss`, which failed without the fix, and
`history/healed_receiver_never_learns_miss`.
