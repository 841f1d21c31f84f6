# K409: A success that a receiver takes from the lead's witnesses is undone by one disk loss

Status: open
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promises B4, S3 and S11; new with the fix of [K7](bug-007-lead-lost-before-receiver.md). Of three hosts, the lead's disk is full and its link to the
sender is cut. `Read` reports `complete`, and the `Send` succeeds. The receiver then loses its disk, and the lead restarts. The lead
reports `missed`, and 10 s later the acknowledged flow is erased everywhere.

**Cause.** A commit needs the owner's disk and a write quorum. `OutcomeSearch::FindFinalSuccess` needs only the quorum, which is one
witness in a cluster of two or three. The success is then on a single disk whenever the lead's own write has failed or has not yet been
synced. By the code, a larger cluster is exposed if one of the two witnesses returns to an old disk while the other is down.

**Tests.** `history/witness_reveals_uncommitted_success`, expected to fail.
