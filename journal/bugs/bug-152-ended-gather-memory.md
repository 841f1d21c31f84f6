# K152: a caller's memory grew while its daemon was paused

Status: fixed

**Found by** the independent, model-run test of the wire and client protocols.

**Symptom**: The client kept the requests of ended gathers without a limit.

**Cause**: The writer refers to large requests, and `max_queued_bytes` counted only copies.

**Fix**: Unwritten requests count from the end of their gather.

**Cost**: An allocation for each gather with a request of 2 KiB or more.

**Tests**: `tests/python/test_client_faults.py`: `test_ended_gathers_count_as_queued_bytes`.
