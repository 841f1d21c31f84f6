# K89: a restart during a large `Read` crashed the job

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: `SIGSEGV` in `WriteBacklog`.

**Cause**: The verifier of the previous connection finished a `Read` that was waiting to be repeated.

**Fix**: A `Read` whose reply has arrived is not repeated, and the backlog skips finished requests.

**Cost**: None.

**Tests**: `ClientTest.AReadThatIsBeingVerifiedIsNotRepeatedAfterARestart`.
