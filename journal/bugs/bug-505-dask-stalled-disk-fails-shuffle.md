# K505: a disk that stalled for 40 s failed a Dask shuffle that had 600 s

Status: fixed

Severity: other

**Found by** the independent, model-run test of the fixes to Dask, the clients and the commands.

**Symptom**: The computation raised `ResourceExhaustedError` after 27 s.

**Cause**: The daemon reports a stall with the code of a full disk, and the five attempts of a transfer span 7.6 s.

**Fix**: A stall ends no wait, and uses up no attempt until the shuffle's `timeout` has passed.

**Cost**: The connector recognizes a stall by the daemon's message.

**Tests**: `test_stalled_disk_uses_up_no_attempt`. The script is
`tests/reproductions/connectors/dask_stalled_disk_fails_shuffle.py`.
