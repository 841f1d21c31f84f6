# K91: a `Read` of small flows had no memory check

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: The job aborted with `bad_alloc`.

**Cause**: Only flows in files were counted, and the estimate ignored resource limits.

**Fix**: The client checks the available memory for each 16 MiB that arrives, and frees the flows when it fails. The
estimate includes `RLIMIT_DATA` and `RLIMIT_AS`.

**Cost**: Such a `Read` needs 32 MiB to spare. Reads below 16 MiB stay unchecked.

**Tests**: `tests/python/test_client_faults.py`: `test_read_of_small_flows_respects_the_memory_limit`.
