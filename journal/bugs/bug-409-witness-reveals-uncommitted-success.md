# K409: A success that a receiver took from the lead's witnesses was undone by one disk loss

Status: fixed

Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom**: A regression from the fix of K7, in no release. Of three hosts, the lead's disk was full and its link to
the sender cut. `Read` was `complete` and the `Send` succeeded. After the loss of the receiver's disk, the lead reported
`missed` and the flow was erased.

**Cause**: A commit needs the owner's disk and a write quorum. The search required only the quorum, which is one witness
of two.

**Fix**: Unless the lead is removed, the success must also be durable on every witness, and on at least two. A search
that finds it on fewer waits until a deputy has copied it to the others.

**Tests**: `LostLeadTest.SuccessOnOneDiskIsNotFinalInAClusterOfThree`. Script:
`tests/reproductions/history/witness_reveals_uncommitted_success.py`.
