# K2001: A replica of another version makes the shard of a silent host absent

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the second fixes for versions.

**Symptom.** The only host with shard 1 of `v1` is paused, and gathers get `kUnavailable`. A canary `v2` then starts with that shard, and changes its weight. From then on a gather of `v1` gets `kNotFound`,
"no host serves shard 1", although the host that last served it in `v1` is only silent, and answers once it continues (V2, and "Absent or unknown" in `docs/directory.md`).
0.7.0 has it too, even without the canary, since it forgets lost hosts.

**Cause.** The fix of K1968. `HostTable::EraseReplacedShards` erases the ids from the lost host's registrations of every version, although a replica of `v2` cannot answer for `v1`.

**Fix.** Only a replica of the same version, or of `kAnyVersion`, replaces a lost one. Since the fix of K1954, every unknown shard is `kUnavailable` while that host is a member.

**Tests.** `AbsenceTest.ReplicaOfAnotherVersionDoesNotReplaceALostHost`. Script: `operations/other_version_makes_silent_shard_absent`.
