# K170: an unprintable exception ended a Python handler thread

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: Every later gather missed.

**Cause**: `encode_error` called `str` inside the handler of the first exception.

**Fix**: A failing `str` gives a placeholder.

**Cost**: None.

**Tests**: `tests/python/test_client_faults.py`: `test_handler_thread_survives_an_unprintable_exception`.
