# K1725: A pruned mirror still counts as a copy after the removal is undone

Status: fixed
Severity: lost data

**Found by** the independent, model-run test of stored coflows.

**Symptom.** The orphans of a removed receiver are pruned on the partner only, and the id is listed again. All gauges are 0 with one copy.

**Cause.** The partner told nobody, and answered later offers as stored.

**Fix.** A host remembers which hosts have mirrored copies to it. It sends them a CopyLoss when it erases an orphan of that receiver, and again when the removal ends.

**Tests.** `LastPartnerTest.HolderMirrorsAPrunedCopyAgainOnceTheRemovalIsUndone`. Script: `operations/pruned_partner_counts_as_mirror`.
