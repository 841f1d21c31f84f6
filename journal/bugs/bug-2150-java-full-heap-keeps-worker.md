# K2150: A Java request that fails with a full heap keeps its worker

Status: fixed
Severity: hang

**Found by** the Java binding's soak with a full heap, in which one run left the descriptors of a closed client open, and a reading of the answer's path.

**Symptom** The handler throws an `OutOfMemoryError`. Its caller gets no error, so it cannot fail over, and the request keeps its worker.

**Cause** The answer itself allocated: it boxed the request's address, and the JVM looks up a native method at its first call. A cancellation was lost likewise.

**Fix** Taking a request allocates nothing, the methods that end a request or a gather are registered when the library is loaded, and the native library sends the error if Java cannot. The watchdog repeats a lost cancellation.

**Tests** `MemoryLimitTest.handlerThatFailsWithAFullHeapFreesItsWorker`, and `FullHeapSoak`.
