# K778: A holder that has just restarted keeps the released copies of a receiver that drains

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O1, R3. A holder restarts during a release, and the receiver is drained and removed within 2 s. The copies stay, and are mirrored, until
the receiver is declared removed.

**Cause.** Only the response to a heartbeat repairs a missed release, and the first heartbeat left about a second after the start.

**Fix.** It leaves at the first contact with each receiver, which the repair gauges wait for.

**Cost.** None. A holder that is down during the drain still needs the declaration, as the manual says.

**Tests.** `HolderGaugeTest.RestartedHolderLearnsOfReleasesBeforeTheReceiverHasDrained` fails without the fix. Script:
`operations/drained_host_leaves_released_copies`.
