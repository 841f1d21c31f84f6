# K2188: A lead that loads from a host of 0.7.0 reports a silent joiner's shards as absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for absent shards and versions.

**Symptom.** A joiner has been silent for 12 s when a listed host is upgraded, or restarts, beside hosts of 0.7.0. That lead gives `kNotFound` for the joiner's shards, or uses a version of weight 0, until the joiner returns.
If all hosts are upgraded, it gives `kUnavailable`. 0.7.0 has it too.

**Promise.** `not_found` needs a live record of every member, and a joiner is a member until it has been suspected for 10 minutes. The manual has no exception for an upgrade.

**Cause.** A host of 0.7.0 sends a suspected record without its bytes. `Directory::HandleFrame` drops such a frame for a host without a record, although it names a silent member, and the load counts as complete.

**Fix.** The lead keeps an empty and incomplete record for that host, which is then a member for 10 minutes.

**Tests.** Script: `operations/upgrade_forgets_silent_joiner`.
