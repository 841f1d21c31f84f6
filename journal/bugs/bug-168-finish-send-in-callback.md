# K168: `coflow_finish_send` deadlocked in a callback

Status: fixed

**Found by** the independent, model-run test of the clients.

**Symptom**: No call of the client returned any more.

**Cause**: The I/O thread waited for a result that only it can deliver.

**Fix**: In a callback, an unfinished send gives `COFLOW_ERROR_INVALID_ARGUMENT`.

**Cost**: None.

**Tests**: `CApi.CallbacksMayPrecedeTheReturn`.
