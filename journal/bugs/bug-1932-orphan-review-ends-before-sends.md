# K1932: The list of a removed receiver's orphans counts as complete while a `Send` still runs

Status: fixed
Severity: wrong answer

**Found by** the fault campaign, in `operations` seed 1279.

**Symptom.** A receiver fails just after a success and is removed. A holder whose own `Send` of that coflow has no result omits the coflow's copies from a list that it reports as complete. They appear
when the `Send` ends, so a later `prune --all` would erase what the export has not written.

**Cause.** [The review](../orphan-review.md) skips a coflow that this host is sending, and did not count it as pending.

**Fix.** The receiver stays under review until those copies are orphans or erased.

**Cost.** `coflow orphans` exits with 5 while this host has a `Send` to a removed receiver that began before the removal, unless `--receiver` names another.

**Tests.** `OrphanTest.ReviewOfARemovedReceiverLastsUntilItsSendsHaveEnded`.
