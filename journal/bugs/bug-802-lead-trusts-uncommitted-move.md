# K802: A lead trusts an acknowledgement of a move that the old receiver has not committed

Status: fixed
Severity: wrong answer

**Found by** a model's reading of the fix of K480, and reproduced in the simulator.

**Symptom.** The lead stops repeating the outcome to a moved receiver that has no record of the move. That host can then deliver the moved
flows a second time, as in K76.

**Cause.** The lead took every acknowledgement for a commit. Release 0.5.0 acknowledges a move before its commit, and so does a host that runs
without its data directory.

**Fix.** StatusAck has a trailing `is_move_committed`, and only that records the move.

**Cost.** One field. For a moved receiver of 0.5.0, the lead's drain again waits until that host has acknowledged the outcome or is declared removed.

**Tests.** `MovedReceiverDrainTest.AcknowledgementWithoutACommitDoesNotRecordTheMove` fails without the fix. It uses a host without its directory,
whose frame equals that of 0.5.0. It was not run with a daemon of 0.5.0.
