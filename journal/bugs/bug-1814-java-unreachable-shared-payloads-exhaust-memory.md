# K1814: Unreachable `SharedPayload`s exhaust the JVM's direct memory

Status: fixed
Severity: crash

**Found by** the independent, model-run test of the clients.

**Symptom** A server that keeps replacing one cached reply gets an `OutOfMemoryError`.

**Cause** Freeing a payload takes two collections, and an allocation at the limit causes only one.

**Fix** Only a reply keeps a global reference to the buffer, so the payload needs no cleaner, and one collection frees it. Repeating the allocation was rejected:
it stalls for 0.5 s at each limit, and other users of direct memory would still fail.

**Cost** A global reference and three allocations for each reply. A payload of up to 8 KiB is copied instead. One above 8 MiB is now refused by `reply`, not by `copyOf`.

**Tests** `MemoryLimitTest.oneCollectionFreesAnUnreachableSharedPayload`. Script: `clients/java_unreachable_shared_payloads_exhaust_memory`.
