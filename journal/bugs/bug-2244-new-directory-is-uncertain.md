# K2244: A healthy cluster gives `unavailable` instead of `not_found` after its first registration

Status: fixed
Severity: other (no release has it)

**Found by** CI, in the Go and C tests.

**Symptom** For up to 5 s after the directory became active, an unserved shard or version was `unavailable`, "it has been cut off from other hosts". `CApi.GathersOnLocalCluster` failed in 14 of 60 runs on a busy machine.

**Cause** The evidence of a missed push counted the gaps in the peers' sequences since the daemon's start, which include one or two from the handshakes.

**Fix** The count starts when the directory becomes active. That test then failed in none of 100 runs.

**Tests** None that fails without the fix: that test now waits while the answer is `unavailable`, since a stall on a busy machine rightly causes it too.
