# K77: a repeated `Send` was bound to an earlier source

Status: fixed

**Found by** the independent, model-run tests of the clients, of retention and of histories.

**Symptom**: A `Send` of intact or accepted bytes failed with `data_loss` or `conflict`.

**Cause**: The sender had one slot for a flow. It dropped the later source, and judged a conflict without the receiver.

**Fix**: A later `Send` is queued with its own source, unless the same bytes are in memory. It starts when the earlier
source fails, is corrupt or loses to another attempt.

**Cost**: A second attempt from one host gets `conflict` with the outcome, as one from another host does, and no longer
at once. Queued sends count in the limits of the sender, and still wait behind a source whose mount has stalled.

**Tests**: `RepeatedSendTest`.
