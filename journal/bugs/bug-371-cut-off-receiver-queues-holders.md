# K371: A receiver that was cut off queued changes of its holders without end

Status: fixed
Severity: other

**Found by** `RecoveryTest.ReceiverThatWasCutOffForLongCompletesCoflowsAtOnce`, which 333feb8 had replaced with a
weaker test.

**Symptom.** After 20 minutes of isolation, 24 flows had 7,000 changes of their manifest queued, which were still
being committed 3 s after the heal.

**Cause.** Every holder seemed lost, so the receiver named another every 4 s. The earlier guard applied only after a
refusal.

**Fix.** While all its voters are silent, a receiver keeps the holders that it has. The original test is restored,
unchanged.

**Cost.** Such a receiver starts no repair. It could not commit one, and its holders mirror their copies.

**Tests.** `RecoveryTest.ReceiverThatWasCutOffForLongCompletesCoflowsAtOnce`.
