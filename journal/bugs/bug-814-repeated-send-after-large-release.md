# K814: A `Send` that is repeated `retry_period` after the release of over 1,024 flows gets `outcome_unknown`

Status: open
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** S2 says that an identical attempt succeeds. In 0.5.0 it did so until `retry_period` after the deadline.

**Cause.** The fix of K154 erases the manifest, which has each flow's checksum.

**Why it is not fixed.** Without that checksum an identical attempt cannot be told from another, and keeping it lets released coflows fill
memory and disks, which is K154.

**Tests.** `store/repeated_send_after_large_release` is expected to fail.
