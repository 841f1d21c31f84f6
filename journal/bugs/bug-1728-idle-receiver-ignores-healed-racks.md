# K1728: Directly after a heal, a query succeeds with both copies in one rack

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** Promises Z1 and S3. An idle rack is partitioned for 35 s. A query within it succeeds 0.1 s after the heal, and the loss of the rack gives
`data_loss`.

**Cause.** An idle host counts its voters as silent until its next heartbeat. The manifest's commit showed that they respond, but the holders were not
checked again.

**Fix.** That of [K1701](bug-1701-healed-rack-keeps-both-copies.md), whose check follows the commit. A receiver that is also the lead normally commits
its manifest with its decision. While the rule is waived for silent voters, it commits the manifest first.

**Cost.** Such a query takes one more transfer, and one more commit on the lead's host.

**Tests.** `RevokedReportTest.QueryDirectlyAfterAHealGetsTwoRacks`, `fleet/idle_receiver_ignores_healed_racks`.
