# K172: a forked child's wait never ended

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: A Python child that waited for an inherited request hung.

**Cause**: No thread delivers replies in the child.

**Fix**: A missing reply is an `UnavailableError` there.

**Cost**: A `getpid` for each look at a reply.

**Tests**: `tests/python/test_client_faults.py`: `test_wait_for_an_inherited_request_fails`.
