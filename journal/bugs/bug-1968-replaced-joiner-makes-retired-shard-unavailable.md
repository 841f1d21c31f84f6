# K1968: A joiner that was killed and replaced makes a shard that is retired later unavailable

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A joiner is killed, another host takes over its shard, and later gives it up with `UpdateService`. Gathers then get `kUnavailable`, "host 56710 did until it stopped responding", instead of
`kNotFound` (V2). `docs/directory.md` allows that only if the host that *last* served the shard is silent. It still does so after 640 s. 0.7.0 gives `kNotFound`.

**Cause.** `HostTable::FindLostReplica` finds any lost record that lists the shard, even if a live host has served it since. By the code, the record stays until 128 later ones displace it, and hosts that start load it too.
A retired version that such a joiner served is affected likewise.

**Fix.** A lost record loses the shards, in the same version, of a live host that has gained shards since the suspicion, at that host's next change. After 10 min, any live replica counts.
A replica that ran beside the lost one does not count earlier, since the lost one may only be cut off: the lead has the same inputs in both cases, and `kNotFound` would then be wrong.

**Tests.** `AbsenceTest.ShardOfALostHostIsAbsentOnceItsReplacementGivesItUp`. Script: `operations/replaced_joiner_makes_retired_shard_unavailable`.
