# K1620: A joiner that changes its id loads the directory from only one contact

Status: fixed
Severity: other

**Found by** the simulator: seeds 910960 and 911904, two of the first 1,900 of `shards` from 910000. It has not been seen on real daemons.

**Symptom.** Several joiners start at once and give up their ids. One of them then holds its gathers by shard id for 5 s, so that they miss, and fails them with `kNotFound` for up to a second more.
Its own registrations are unpublished for as long. It recovers by itself, and no reply is wrong.

**Cause.** `NodeRuntime::TakeAnotherId` passes the old node's contacts to the new one as seeds, and the last of them becomes the source of the load. If that contact has changed its id too, it ignores the queries for its old one.
`Directory::HandlePullEnd` chose another source only from the rings, which are empty until a record arrives. No other host sends one, because a loading host does not publish its new id.
So all four attempts, of 1.26 s each, went to the same id. The node then declared its empty directory loaded, and filled it only after its next digest to a seed.

**Fix.** If the first source has not responded after 25 ms, `DirectoryLoader` probes all of them, and loads from the first that responds. An earlier fix tried them in turn, which cost 1.26 s for each silent one.

**Tests.** `DirectoryTest.JoinerLoadsFromAnotherSeedIfTheLastOneIsSilent`, `AbsenceTest.SilentSeedsDoNotDelayALoad`. Script: `status/rejoined_host_loads_from_one_contact`.
