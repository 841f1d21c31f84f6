# K725: One coflow of one user still takes a sender's whole quota of second copies

Status: open
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** R2. With a quota of 64 MiB, one coflow of 36 flows leaves 72 MiB of copies at its sender, where the user's
share is 48 MiB. Every `Send` of another user is then refused until a release. The fix of K18 is incomplete.

**Cause.** `CopyStore::CheckShare` counts only finished copies. Neither the size of the new flow nor the copies that
accepted `Send`s will write are counted.

**Tests.** `store/concurrent_sends_exceed_share_of_copies`.
