# K46: one transient read error deletes the last copy

Status: fixed

**Found by** the independent, model-run test of the store.

**Symptom.** `Read` failed with `data_loss` after one disk loss and one `EIO`.

**Cause.** A holder erased a copy after one failed read. A receiver likewise never looked at its own bytes again.

**Fix.** Bytes that fail a check count as absent, but stay until their replacement is durable, and are verified again
with backoff. A holder denies having a copy only after a checksum mismatch or three failed reads. Bytes that prove
intact are used again. A receiver still rewrites its own blob in place, once the holder has begun to send it.

**Cost.** A damaged copy takes space until it is replaced or released, and `data_loss` for an unreadable last copy comes
about 3 s later. The verdict is kept in memory: after a restart, a damaged copy that was not replaced counts until the
scrubber finds it again.

**Tests.** `DamagedCopyTest.*LastCopySurvivesTransientReadErrors`,
`tests/reproductions/store/transient_read_error_deletes_last_copy.py`.
