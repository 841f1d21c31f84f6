# K1933: After overlapping long faults, `lagging_witnesses` stays above 0

Status: fixed
Severity: other

**Found by** the simulator: seed 45000119 of `durability`.

**Symptom** 180 s after the last fault has healed, one host still counts a lagging witness. Release 0.7.0 fails that seed in the same way.

**Cause** A witness of a removed host had lost its disk, and later returned to the first one without a declaration. That directory stored a set that names it, while the current set names the second directory and has no quorum without it.
Each time it became a deputy, it found the current set and resigned, but kept its old set, because the host was still a witness. So it never saw that it has no vote, and counted the set as lagging.

**Fix** A deputy that resigns stores a set that names another directory of its host. It keeps the replica, which `coflow recover` can read.

**Tests** `LaggingWitnessTest.ReturnedDirectoryLearnsThatTheSetOfARemovedHostNamesAnother`, `status/lagging_witness_after_long_faults`.
