# K76: A moved receiver that returned late kept its flows, and could deliver them again

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/history`.

**Symptom**: The host returned after `retry_period`, and a `Read` with `allow_unknown_status` returned the moved flow.

**Cause**: The announcement of the move expired, and the lead forgot the coflow.

**Fix**: The lead repeats the final outcome to each moved receiver without a time limit, also after a restart. The
receiver acknowledges it only once it has committed the release.

**Cost**: The lead keeps the coflow, and cannot finish a drain, until the moved host returns or `removed_host_ids` lists
it.

**Tests**: `OutcomeTest.MovedReceiverLearnsOfTheMoveHoweverLateItReturns`,
`OutcomeTest.MovedReceiverAcknowledgesAMissOnlyOnceItHasRecordedTheMove`. Scripts:
`tests/reproductions/history/moved_receiver_returns_late.py`.
