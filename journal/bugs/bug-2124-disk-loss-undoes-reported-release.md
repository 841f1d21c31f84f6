# K2124: `Read` reports a release that only the receiver's disk has, and the loss of that disk undoes it

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools. Release 0.7.0 has it too. It is the converse of [K2075](bug-2075-undone-removal-undoes-reported-release.md), where only the witnesses had the release.

**Symptom** A receiver is cut off, so `Release` fails as not durable yet. `Read` then reports that the flows were released. The host's disk is replaced and the partition heals, and `Read` returns the flows.
A job that checks a failed `Release` with `Read` does not repeat it. No `Release` that has succeeded is undone.

**Cause** `Readers::AdvanceRead` waits only for this host's disk, and `GetConfirmationTime` exempts a released holding from the confirmation by the witnesses.

**Fix** One rule now covers this, K2075, K2121 and K2122: `Read` reports a release only once it is committed, on this host's disk and at its witnesses.

**Cost** While the witnesses lack a release, a `Read` that depends on it fails with `unavailable`, as that `Release` does.

**Tests** `OrphanTest.ReadReportsNoReleaseThatADiskLossCanUndo`, `operations/disk_loss_undoes_reported_release`.
