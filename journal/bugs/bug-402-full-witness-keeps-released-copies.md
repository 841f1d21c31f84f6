# K402: A full witness that misses the Receipts of releases stays full for good

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** Promises O18 and R3; 0.5.0 recovers within 3 s. Second copies fill the disk of one of two hosts, and its daemon
is down while the job releases every coflow. After its restart it keeps all copies and stays full. Every `Release` fails with
`unavailable`, until an operator frees space outside the daemon. The same happens in a larger cluster if two witnesses are full.

**Cause.** Since the fix of [K37](bug-037-replaced-daemon.md), the response to a HeldCopies frame waits for
`FactLog::ConfirmCurrent`, also for holdings that are recorded as released. That commit needs the full witness, which ignores
writes until the response has freed its copies.

**Fix.** `ConfirmCurrent` no longer commits. It asks the witnesses for their stored ballot (`BallotCheck`), which a full disk
can answer.

**Cost.** None.

**Tests.** `QuorumTest.ObsoleteCopiesAreFreedOnAWitnessThatCannotWrite`, `store/full_witness_keeps_released_copies`.
