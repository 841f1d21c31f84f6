# K69: a single host completes a coflow without a blob

Status: fixed

**Found by** the independent, model-run test of retention.

**Symptom.** The coflow was complete, and `Read` failed with `data_loss`.

**Cause.** Damage was ignored if the flow had no holder.

**Fix.** The flow becomes missing, and then lost, so the coflow misses. It completes if the bytes become readable in
time.

**Cost.** None.

**Tests.** `DamagedCopyTest.SingleHostCompletesACoflowOnlyWithAllItsBlobs`,
`tests/reproductions/retention/one_host_completes_without_blob.py`.
