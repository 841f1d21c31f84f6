# U18: A receiver that was absent while all but one other host were lost needs `coflow recover`

Status: open
Severity: hang

**Found by** the tests of successive host losses.

**Symptom** A receiver is down, and the other hosts are lost one by one, until one is left. When the receiver returns, `Read` fails with `unavailable` and names `coflow recover`, although both copies are intact.

**Cause** A deputy cannot shrink a set of two witnesses without both of them, and an election needs both.

**Why no fix is possible** To the receiver and the last host, the lost witness looks like one behind a partition. A daemon that replaced the receiver can have committed a release on that witness alone, since one of two is a write quorum.
Delivering the flow would undo it. A write quorum of two would stop every cluster of three hosts whenever one is down.

**Tests** `KnownLossTest.ReturnedReceiverDeliversItsFlowsBesideOneOtherHost` is expected to fail, and checks the remedy.
