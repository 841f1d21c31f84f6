# K762: At a user's share of second copies, a planned restart still fails the `Send` of a local flow

Status: fixed
Severity: other

**Found by** the independent, model-run test of the latest fixes.

**Symptom.** A4, O10; the fix of K723 is incomplete. A host at 80% of its quota of second copies restarts while its `Send`s wait for the
coflow's last flow. The repeated `Send` of 1 KB to the host itself fails with `resource_exhausted`, although that flow has arrived and the
coflow completes. It failed in 2 of 2 runs.

**Cause.** The sender applied its limits of second copies to a local flow, whose copy is on another host.

**Fix.** One predicate now decides both whether a `Send` writes a copy on its host and whether it needs room there.

**Cost.** None.

**Tests.** `CopyQuotaTest.LocalFlowNeedsNoRoomAtItsSender` fails without the fix. Script: `store/share_of_copies_refuses_repeated_local_send`.
