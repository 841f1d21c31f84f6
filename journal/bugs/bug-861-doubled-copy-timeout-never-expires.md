# K861: On a busy host, the doubled timeout of copies never expires

Status: fixed
Severity: other

**Found by** reading the code, in the independent, model-run tests; reproduced in the simulator only.

**Symptom.** Ten minutes after one slow repair, a stalled destination was still awaited for twice the timeout, and a coflow of 12
s missed.

**Cause.** The doubling of K564 ended only after 60 s without any copy. A host with regular local flows has no such pause.

**Fix.** It also ends when no transfer has needed it for 60 s plus two of the doubled timeouts.

**Cost.** The first attempt of the next slow repair is abandoned again.

**Tests.** `SlowDiskRepairTest.DoubledTimeoutExpiresWhileOtherCopiesContinue`, which failed without the fix.
