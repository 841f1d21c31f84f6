# K1811: A Java gather whose small replies fill the heap never completes

Status: fixed
Severity: hang

**Found by** the independent, model-run test of the clients.

**Symptom** `join()` waits for ever.

**Cause** Failing the future needs memory, which the replies still occupy.

**Fix** A failed gather first drops the replies that it has collected. If the heap is still full, as when a consumer keeps the replies, the future takes a preallocated failure through a composed stage,
which allocates nothing. A reserve was rejected: G1 needs a whole free region, which any thread could take.
A thread of the library cannot attach to a JVM whose heap is full, which lost the final update too. The binding's watchdog thread now fails such a gather.

**Cost** Two small objects for each gather.

**Tests** Three tests of `MemoryLimitTest`, each of which hangs without the fix. Script: `clients/java_full_heap_leaves_future_incomplete`.
