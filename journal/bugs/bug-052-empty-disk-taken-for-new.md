# K52: A host with an empty disk took itself for new

Status: fixed

**Found by** the independent, model-run test of statuses, and a review of the code.

**Symptom.** Its flows were lost if its witnesses ran without their data directories, or if its cluster file
listed no other host.

**Cause.** It created a first set, caught up with nobody, and later overwrote its real witnesses. Both histories of
its facts used the same versions, so the watermarks of each erased the other's facts.

**Fix.** No search can tell a first start from a lost disk, so the mistake now costs nothing. Each first set starts a
history with a random id, which is the high half of its epochs. A witness refuses a ballot of another history. The running
owner then catches up with that history too, commits its own facts there, and only then lets the replicas of the
first one go; see [directory-votes.md](../directory-votes.md) for what has replaced that.

**What failed.** The first fix made the owner store the earlier set and ask for a restart. That lost flows if it had
written a fact in between, and its error wrongly named another daemon.

**Cost.** Each version takes 7 more bytes in frames and in the log. During a merge the host commits nothing. If both
histories have facts of one coflow, those of the running one win; so a host without witnesses keeps its
releases of unknown coflows, up to `max_coflow_count`. Witnesses of 0.5.0 do not refuse. A holder can still be told
to erase a copy if the cluster file omitted every voter, and the voters stay silent for 10 s after the reload.

**Tests.** `HistoryTest`, `QuorumTest.EmptyHostThatTookItselfForNewErasesNothing`, `.EmptyHostWhoseWitnessRunsWithoutItsDataDirectoryErasesNothing`, `DurabilitySeedTest`,
`tests/reproductions/status/storeless_witness_loses_flow.py`.
