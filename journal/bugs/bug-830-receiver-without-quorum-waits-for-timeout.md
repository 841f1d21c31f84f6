# K830: On a restarted receiver without a quorum, a `Read` waits for the coflow's whole timeout

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** S7; it is what K526 left. `Read` and `Release` of a complete coflow with a timeout of 1 h have no result after 45 s.

**Cause.** Only on the lead did the catch-up limit the wait, and a host with a restored holding does not query the lead.

**Fix.** The catch-up limits the wait if the disk has the ending, and otherwise the host asks the lead. The first fix limited it for
any restored holding, which failed reads of running coflows.

**Cost.** None.

**Tests.** `EndedCoflowTest.RestartedReceiverWithoutAQuorumFailsBeforeTheDeadline`, which failed without the
fix, and `EndedCoflowTest.ReadOfARunningCoflowOutlastsALongCatchUp`. Scripts: `history/receiver_without_quorum_waits_for_timeout`,
`history/restart_fails_read_of_running_coflow`.
