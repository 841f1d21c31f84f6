# K1930: A partition and a lead's restart leave orphans without a disk fault

Status: fixed
Severity: other

**Found by** the fault campaign, in 3 of 2,000 `long-outages` seeds, such as 42101046. The fix of K1708 had caused it, so no release has it.

**Symptom.** A sender is cut off while the lead restarts, and mirrors the copy of a `Send` that then fails. After the heal, the partner keeps an orphan for `orphan_retention`.

**Cause.** The sender could not rule out a repeated `Send` from before its directory, so its offer had no state of the receiver. Its own doubt ended when it heard the lead, but the partner's never did.

**Fix.** The offer has the state, and the partner applies the test of [K1708](bug-1708-repeated-send-last-copy.md) to each mirror itself.

**Cost.** After the loss of every disk, a partner that has restarted again erases such a mirror, as a sender that has restarted again does.

**Tests.** `OrphanTest.MirrorIsErasedIfItsSenderOnlyMissedTheRestartOfTheLead`, `OrphanTest.MirrorOfARepeatedSendIsKeptAfterEveryDiskWasLost`.
