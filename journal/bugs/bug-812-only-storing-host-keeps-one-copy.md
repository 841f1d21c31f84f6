# K812: The only host with a data directory keeps one copy, so the loss of its disk loses its flows

Status: fixed
Severity: other

**Found by** a comparison of the manual with the promises of 0.5.0.

**Symptom.** S1 and S3 excepted only a cluster of one host. Beside nodes without a data directory, a host also completed coflows with one copy.

**Cause.** The fix of K136.

**Fix.** Such a host completes no stored coflow unless `allow_single_copy` is set, and its errors say so; see [directory-votes.md](../directory-votes.md).

**Tests.** `QuorumTest.OnlyHostWithADataDirectoryCompletesNothingByDefault`. Script: `history/only_storing_host_keeps_one_copy`.
