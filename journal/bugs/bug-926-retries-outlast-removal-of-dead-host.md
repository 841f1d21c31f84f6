# K926: A loss report or a returning copy outlasts the removal of its dead receiver

Status: fixed
Severity: other

**Found by** the independent, model-run test of operations.

**Symptom.** O5, O22. The holder's `unrepaired_flows` or `unreachable_peers` stays at 1 after the declaration, and a deleted blob stays
open.

**Cause.** Both noticed the removal only when they were repeated, and nothing is repeated to an unreachable host.

**Fix.** A change of the cluster file ends the copies to hosts that have left, and suspends the reports to them until they return.

**Cost.** None.

**Tests.** `LostCopyTest.RemovalOfADeadReceiverEndsTheReportOfADamagedCopy` and `.RemovalOfADeadReceiverEndsTheReturnOfItsFlow` fail without
the fix. Scripts: `operations/loss_report_to_removed_host_blocks_gauges` and `operations/removed_host_stays_unreachable`.
