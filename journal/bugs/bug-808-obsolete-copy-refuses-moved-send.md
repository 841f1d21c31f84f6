# K808: The copy for a lost receiver leaves no room for the same flow after `MoveReceiver`

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store's fixes. The fix of K725 caused it.

**Symptom.** S17, S21. A flow takes over half of its user's share, its receiver is lost, and its sender restarts. After the move, each `Send`
to the new receiver fails with `resource_exhausted`.

**Cause.** Only a running `Send` to the old receiver erased its copy at a move.

**Fix.** A `Send` may take the room of a copy of the same flow for another receiver. It then watches the lead, and erases the flow's copies for moved receivers.

**Cost.** Both copies can exceed the limits until the sender learns of the move, or until a receiver that was named wrongly calls its copy obsolete.

**Tests.** `CopyQuotaTest.CopiesForANewReceiverReplaceThoseForTheMovedOne` fails without the fix. Script: `store/obsolete_copy_refuses_moved_send`.
