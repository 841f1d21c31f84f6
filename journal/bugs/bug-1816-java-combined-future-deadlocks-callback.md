# K1816: `allOf(...).join()` in a Java callback deadlocks the client

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** No gather of that client ends, and no exception is thrown.

**Cause** Stages run on the I/O thread, and only the gather's own future detects a wait there.

**Fix** The binding's watchdog thread looks at the running callbacks four times a second. While one has been waiting for 1 s, each gather of that client fails with an `IllegalStateException` at its deadline,
so the wait throws. That also covers consumers, latches and locks. Before its deadline a gather is left alone, because the callback may be waiting for something else.

`allOf` calls no method of its inputs, so it cannot be intercepted. Completing futures on a pool would cost two context switches for each nested gather, and would leave the consumers, which must not overlap.

**Cost** One thread for each JVM, and an entry of a hash set for each gather. The client is stalled until the awaited gathers' deadline.

**Tests** `GatherTest.callbackThatWaitsForCombinedGathersThrows`, which hangs without the fix. Script: `clients/java_combined_future_deadlocks_callback`.
