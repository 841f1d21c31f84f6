# K2080: A path that loses a fifth of its packets is not always left

Status: fixed
Severity: other (regression)

**Found by** a run of the reproductions at commit 14bfa853.

**Symptom** After three failed paths have been left, the lossy one still dropped 768 and 885 packets in two of four runs on a loaded machine. With 0.7.0 it dropped none in five runs.

**Cause** Earlier tests had spent the host's [budget of probes](../probe-intervals.md), which grew by one round a second. Each new test took the one to four rounds that had accrued, and ended undecided.
A log of the refused rounds showed that in all three failed runs of eight.

**Fix** A test of losses starts only with tokens for 32 rounds, and every 64 received datagrams earn a token.

**Tests** `FailedPathTest.PartialLossIsLeftAfterTestsThatFoundNoBetterPort`, and `network/ecmp_black_hole_is_never_left`.
