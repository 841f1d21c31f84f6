# K825: After the deadline, a `finish_late` coflow never names a silent receiver

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** A receiver dies after the deadline. No update has `unreachable_host`, although `MoveReceiver` would still succeed.

**Cause.** The watchers took `missed` for the end of the coflow.

**Fix.** They name the host until the outcome is final. The CLI prints both warnings; at first it omitted that of the miss.

**Cost.** None.

**Tests.** `EndedCoflowTest.CoflowThatFinishesLateNamesASilentReceiverOnce`, which failed without the fix. Scripts:
`history/late_coflow_hides_lost_receiver`, `history/unreachable_receiver_hides_miss`.
