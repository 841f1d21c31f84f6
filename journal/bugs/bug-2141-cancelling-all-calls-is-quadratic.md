# K2141: Cancelling a service's queued calls takes quadratic time

Status: fixed
Severity: other

**Found by** the independent, model-run test of the data path, by reading the code.

**Symptom** After a lost connection or a stop, the client's thread stalls in proportion to the square of the queued calls, of which there can be 65,536.

**Cause** Each call was searched in the queue, and removed from its middle.

**Fix** The queue is emptied first.

**Tests** None for the time. The tests of stops and restarts cover the result.
