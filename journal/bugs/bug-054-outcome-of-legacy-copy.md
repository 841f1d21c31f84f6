# K54: An upgrade from 0.3.0 drops the success that only a copy records

Status: fixed

**Found by** the independent, model-run test of operations.

**Symptom.** `Read` is `outcome_unknown` if the receiver was down from the completion until the upgrade.

**Cause.** The replay ignores the outcome of a `legacy::CopyRecord`.

**Fix.** A holder reports each such copy to its receiver, in a LegacyCopies frame, until the receiver has committed the success.

**Cost.** One new frame. While its receiver runs 0.5.0, only a Receipt frees such a copy.

**Tests.** `ConversionTest.SuccessThatOnlyCopiesRecordIsTakenOver`, `tests/reproductions/operations/upgrade_drops_outcome_of_copy.py`.
