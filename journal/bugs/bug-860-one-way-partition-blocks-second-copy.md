# K860: Behind a one-way partition, a receiver waits for its sender's copy until the deadline

Status: fixed
Severity: other

**Found by** reading the code, in the independent, model-run tests; reproduced in the simulator only.

**Symptom.** A sender restarts after its last byte, and the receiver's datagrams no longer reach it. The coflow misses, although a
third host could take the second copy.

**Cause.** The fix of K562 lets the sender time its own copy, which it does only when a CopyOffer arrives. Its other datagrams
keep it from counting as unreachable.

**Fix.** The receiver chooses another holder once the sender has answered no Ping for the timeout of a copy, 7.5 s by default.

**Cost.** None.

**Tests.** `SlowSenderCopyTest.OneWayPartitionEndsTheWait`, which failed without the fix.
