# K725: One coflow of one user still takes a sender's whole quota of second copies

Status: fixed
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** R2. With a quota of 64 MiB, one coflow of 36 flows leaves 72 MiB of copies at its sender, where the user's
share is 48 MiB. Every `Send` of another user is then refused until a release. The fix of K18 is incomplete.

**Cause.** The limits counted only finished copies, and neither the new flow nor the copies that accepted `Send`s would write.
The same held for the copies of other hosts' local flows, and the copies that free a sender's memory had no share at all.

**Fix.** Each of these reserves its room when it is accepted, and is refused if it would exceed the quota or the share. The result does
not depend on the order, so the repeated `Send`s after a restart fit again.

**Cost.** The `Send` that would cross a limit is now refused, where it was the last to be accepted. The copies therefore stay just below the limit, and
`doctor` fails once one more of the mean size would exceed it. The scripts of K723, K724 and K762 had relied on exceeding the share, and now fill it
exactly. `ReceiverQuotaTest.BytesOfOneCoflow` uses two senders, so that it still reaches the receiver's limit.

**Tests.** `CopyQuotaTest.ConcurrentSendsStayWithinTheShareAndTheQuota`, `.FlowThatWouldExceedTheShareIsRefused` and
`.ConcurrentCopiesOfLocalFlowsStayWithinTheShare` fail without the fix. Script: `store/concurrent_sends_exceed_share_of_copies`.
