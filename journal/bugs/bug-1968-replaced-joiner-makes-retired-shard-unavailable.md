# K1968: A joiner that was killed and replaced makes a shard that is retired later unavailable

Status: open, as a deliberate cost of the fix of K1954
Severity: other

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A joiner is killed, another host takes over its shard, and later gives it up with `UpdateService`. Gathers then get `kUnavailable`, "host 56710 did until it stopped responding", instead of
`kNotFound` (V2). `docs/directory.md` allows that only if the host that *last* served the shard is silent. It still does so after 640 s. 0.7.0 gives `kNotFound`.

**Cause.** `HostTable::FindLostReplica` finds any lost record that lists the shard, even if a live host has served it since. By the code, the record stays until 128 later ones displace it, and hosts that start load it too.
A retired version that such a joiner served is affected likewise.

**Fix.** A lost record loses the shards that a live host has gained in the same version, at that host's next change. So the shard is absent once the joiner has been silent for 10 minutes.

The first fix gave `kNotFound` earlier if the replacement had gained the shard. That was undone with the fix of [K1954](bug-1954-cut-off-hosts-new-shard-is-absent.md): a lead has the same inputs whether the joiner
is dead, or is cut off and still serves the shard, so `kUnavailable` is the only answer that is true in both cases. The script, which expected `kNotFound` after 5 s, went with it.

**Tests.** `AbsenceTest.SilentJoinerStopsBeingAMemberAndKeepsOnlyItsUnreplacedShards`.
