# K2185: A lead that has been paused still reports a new shard as absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** A lead's daemon is paused for 8 s, and another host adds a shard 2 s before the pause ends. The lead answers `kUnavailable` for a few milliseconds, and then `kNotFound` for up to 0.8 s,
after nearly every such pause. 0.7.0 has it too, so the fix of [K2160](bug-2160-paused-lead-reports-new-shard-as-absent.md) is incomplete.

**Promise.** A shard gets `not_found` only if the lead sees no sign of a missed change, such as a pause.

**Cause.** By the code: the lead's socket holds the digests of the whole pause. An early one starts a pull of only the buckets that differed then, and the later ones are ignored during that pull.
`Directory::HandlePullEnd` ends the uncertainty after any pull, although this one has omitted the new shard's bucket. The test of K2160 drops the digests that follow the change.

**Fix.** A pause makes the directory uncertain for 5 s, whatever arrives meanwhile.

**Tests.** `AbsenceTest.LeadThatHasBeenPausedKnowsThatItsDirectoryIsOutdated`. Script: `operations/paused_lead_reports_new_shard_as_absent`.
