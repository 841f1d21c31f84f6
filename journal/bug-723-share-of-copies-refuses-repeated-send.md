# K723: At a user's share of second copies, a planned restart fails the `Send`s of a coflow that completes

Status: open
Severity: other

**Found by** the independent, model-run test of the store.

**Symptom.** A4, O10. A sender's copies are at 80% of `storage_quota_bytes`. Its flows have arrived and wait for another
sender's. After a restart of its daemon, each `Send` fails with `resource_exhausted`, and the coflow completes.

**Cause.** `Sender::HandleSend` applies `CopyStore::CheckShare`, from the fix of K18, and `IsFull` to a repeated `Send`
whose copy already exists. The flow is refused because of its own copy.

**Tests.** `store/share_of_copies_refuses_repeated_send`.
