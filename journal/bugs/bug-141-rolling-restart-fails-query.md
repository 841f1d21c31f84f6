# K141: Restarting both replicas in turn failed a queued call

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** The call failed with `kUnavailable`, although the first replica had returned.

**Cause.** Each replica was asked once, and kept its error until the deadline.

**Fix.** When the last replica is unavailable, the others are asked once more. A host forgets a call that it refused
before any handler saw it.

**Cost.** One more request to each other replica if all are unavailable. If those have stopped for good, the gather
misses at its deadline and not at once.

**Tests.** `GatherRecoveryTest.CallSurvivesTheRestartOfBothServersInTurn`. Script:
`gather/rolling_restart_fails_query`.
