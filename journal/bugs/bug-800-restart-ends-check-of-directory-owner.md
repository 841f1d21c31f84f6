# K800: A restart or a lost datagram lets a host serve another host's directory of 0.3.0

Status: fixed
Severity: wrong answer

**Found by** a model's reading of the fix of K4, and reproduced in the simulator.

**Symptom.** A host that is upgraded on another's directory returns that host's flows as complete, although their senders run. It
takes a restart before a sender has responded, or the loss of the sender's denial.

**Cause.** Only the incarnation that converted the log deferred its `Read`s. A sender sent its denial once for each CopyOffer, and
then took the copy, so no further offer came.

**Fix.** The log keeps an upgrade record until a sender has responded or the timeout has passed, and each start with that record
defers the `Read`s. A sender repeats its denial until it is acknowledged.

**Cost.** The first `Read`s after the restore of a backup of 0.3.0 can also wait for twice `outcome_timeout`.

**Tests.** `ConversionTest.ReadsStillWaitForASenderAfterARestart` and `.LostDenialOfASenderIsRepeated` fail without the fix. It has no script.
