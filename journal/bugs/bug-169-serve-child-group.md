# K169: a child in another process group blocked `serve`

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: A child under `timeout` survived its gather, and `serve` hung.

**Cause**: `serve` killed one process group, and then read until the end of the output.

**Fix**: The program runs in its own session, all of which is killed, and a cancellation ends the read.

**Cost**: The program has no controlling terminal, and a cancellation scans `/proc`. A descendant that calls `setsid`
survives, but blocks nothing.

**Tests**: `tests/python/test_client_faults.py`: `test_serve_kills_a_child_in_another_process_group`.
