# K723: At a user's share of second copies, a planned restart fails the `Send`s of a coflow that completes

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** A sender at 80% of its quota restarts, and each repeated `Send` fails with `resource_exhausted` (A4).

**Cause.** The limits of second copies applied to a flow whose copy already existed.

**Fix.** They apply only to a flow that needs a new copy.

**Cost.** None.

**Tests.** `UserShareTest.SecondCopiesOfASender` and `CopyQuotaTest.RepeatedSendNeedsNoRoomForItsCopy` fail without the fix. Script: `store/share_of_copies_refuses_repeated_send`.
