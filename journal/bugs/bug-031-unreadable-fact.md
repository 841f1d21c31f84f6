# K31: One flipped bit in a fact erased a coflow everywhere

Status: fixed

**Found by** the independent, model-run test of the store.

**Symptom.** After a restart, `Read` failed with `data_loss`, and the copies and replicas were erased.

**Cause.** `LoadPayload` turned a failed read into an empty value, which kept its valid version.

**Fix.** `LoadPayload` returns a `Result`. A replica with an unreadable fact discards that coflow's facts and
its watermark, so the comparison restores them (a failed read is first repeated; see K404). Without witnesses, the node reports a failed disk.

**Cost.** Until that replica is repaired, catching up needs the other two witnesses. Facts are still verified
only at a start, and are not scrubbed. Digests still omit the values, because 0.5.0 computes them so.

**Tests.** `QuorumTest.UnreadableFactIsFetchedAgain`,
`tests/reproductions/store/damaged_manifest_loses_coflow.py`.
