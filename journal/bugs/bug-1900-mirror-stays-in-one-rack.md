# K1900: The mirror of a lost receiver's flows stays in its holder's rack after a partition has healed

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of the core.

**Symptom.** Promise Z1. A receiver fails with its disk while its holder's rack is cut off. The mirror stays in that rack after the heal, and the
rack's loss then loses every flow.

**Cause.** Only the gauge read `has_single_rack_copy`. Nothing started a pass when another rack responded again, or had space again.

**Fix.** While a copy is in one rack and a link to another responds, the holder repeats its pass, with a backoff of 1 s to `host_loss_timeout`. It
keeps the former partner in case the new one refuses.

**Cost.** The former partner's copy stays until the receiver returns.

**Tests.** `RepairConvergenceTest.MirrorLeavesItsHoldersRackOnceAnotherTakesIt`, `fleet/mirror_stays_in_one_rack`.
