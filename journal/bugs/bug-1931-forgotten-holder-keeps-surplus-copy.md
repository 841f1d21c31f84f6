# K1931: After a receiver's restart during a coflow, a third copy stays for minutes

Status: fixed
Severity: other

**Found by** the fault campaign, in 3 of the first 400 `operations` seeds: 128, 175 and 353. Seed 44000034 then showed the same for the offer of a handover.

**Symptom.** A flow has three copies 60 s after the last fault. Only the routine pass, every 5 minutes, would free one.

**Cause.** A manifest that resumes chooses its holders again, and told none of the earlier ones. One had asked while the holding was still suspended, and took "no evidence" as final. Another had stored an offer
that the receiver had just withdrawn.

**Fix.** A restored or suspended holding does not respond to a surplus query, so the holder repeats it. A candidate gets a notice if its offer ends without a refusal and the manifest does not name it.

**Cost.** While a holding is suspended, its holders repeat their passes with a doubling backoff.

**Tests.** `SurplusCampaignTest.HolderThatNoManifestNamesFreesItsCopy`.
