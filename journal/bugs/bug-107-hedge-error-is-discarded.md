# K107: An error that answered a hedge was discarded

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** With one dead replica, `kInvalidArgument` became a miss at the deadline.

**Cause.** `TryFailOver` returned for any host but the current one before it read the error code.

**Fix.** It reads the code first.

**Cost.** None.

**Tests.** `GatherRecoveryTest.ErrorOfAHedgeIsTheResult`. Script: `gather/hedge_error_is_discarded`.
