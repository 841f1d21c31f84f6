# K839: After several restored disks, a daemon can wrongly conclude that another has replaced it

Status: fixed
Severity: other

**Found by** seed 71000555 of the `many-disks` campaign.

**Symptom.** Beyond the fault model, in a cluster of three. When a witness returns to an old disk, host 0 reports that another daemon has
run as it, and from then on fails stored coflows with `unavailable`.

**Cause.** The owner had started a second history, and then heard of the first from one witness, which lost its disk before the merge. The
owner kept that witness's set but not its ballot, so it was elected ten epochs below it. The old disk had one of those epochs.

**Fix.** The owner remembers the highest ballot of each other history, and is elected above it. K903 covers the epochs that no host has
shown it.

**Cost.** None.

**Tests.** `LostCommitTest.MergeOfHistoriesUsesAnEpochAboveAllThatTheOwnerHasSeen`, which failed without the fix. The seed passes.
