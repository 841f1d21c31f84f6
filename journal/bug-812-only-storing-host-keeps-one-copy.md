# K812: The only host with a data directory keeps one copy, so the loss of its disk loses its flows

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** S1 and S3 excepted only a cluster of one host. Beside nodes without a data directory, a host also completes coflows with one
copy.

**Cause.** The fix of K136.

**Why it is not fixed.** The cluster has no second disk. The only alternative is to complete no coflow, which is K136.

**Tests.** `history/only_storing_host_keeps_one_copy` is expected to fail.
