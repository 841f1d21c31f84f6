# K203: A page from before a merge undid a release

Status: fixed
Severity: wrong answer

**Found by** seed 328 of the simulator's `durability` campaign.

**Symptom.** After a disk loss, a released coflow returned, and `Read` failed with `data_loss`.

**Cause.** A starting owner sent the digest of a range to one witness, and then adopted a stale witness's facts in that range.
The first witness's response, that the digests were equal, counted for the new contents. So its watermark never erased them.

**Fix.** After a merge, the owner compares each replica again whose scan has not passed the merged facts, as a deputy does.

**Cost.** A catch-up can scan a replica up to three times.

**Tests.** `QuorumTest.PageFromBeforeAMergeDoesNotConfirmTheMergedFacts`, `DurabilitySeedTest`.
