# K154: A released coflow kept its manifest, in memory and on four disks, until its deadline

Status: fixed

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/stress`.

**Symptom**: Eight released coflows of 200,000 flows with a timeout of 24 h stayed in the receiver's and its witnesses'
memory and logs.

**Cause**: The manifest lasted as long as the record of the release, to answer late senders.

**Fix**: A manifest of more than 1,024 flows is erased `retry_period` after the release, once the outcome is final. The
record stays. The number of records bounds the smaller manifests.

**Cost**: A `Send` of such a coflow that is repeated after that time fails with `outcome_unknown`, as one after the
deadline and `retry_period` always did.

**Tests**: `ReceiverQuotaTest.ReleaseFreesALargeManifestBeforeTheDeadline`. Scripts:
`tests/reproductions/stress/released_coflows_hold_memory.py`.
