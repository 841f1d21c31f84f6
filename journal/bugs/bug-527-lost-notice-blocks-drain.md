# K527: If its one notice to a busy owner is lost, a witness's drain never ends

Status: fixed
Severity: other

**Found by** the independent, model-run test of stored coflows, in a load with faults on 20 hosts.

**Symptom.** O1, S7. A witness's datagrams to its owner are lost for the first 0.5 s of its drain. All six hosts then run, but `coflow drain` stays at
"is a witness of 1 host" and exits with 11, also when it is repeated. 0.5.0 does the same.

**Cause.** `Witness::SetDraining` posts one WitnessNotice. Only `takeover_timer` repeats it, and `RecordContact` postpones that timer at every write of the owner.
A WitnessAck does not carry `is_draining`, so the owner never learns of the drain.

**Fix.** A witness repeats the notice at a frame of its coordinator, at most once a second, until it is replaced or may leave. The same holds for an `undrain` after that permission.

**Cost.** That notice and its responses, while a drain waits.

**Tests.** `QuorumTest.DrainEndsAlthoughItsNoticeIsLost`, `history/lost_notice_blocks_drain`.
