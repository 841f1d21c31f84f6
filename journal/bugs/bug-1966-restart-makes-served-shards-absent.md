# K1966: After a restart of a daemon, other leads report that no host serves a running process's shards

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the fixes for shards and versions.

**Symptom.** A listed host has several serving processes, and its daemon restarts. From the first renewal of a registration to the last, gathers get `kNotFound`, "no host serves shard 7", instead of
`kUnavailable` (V3, and "Absent or unknown" in `docs/directory.md`). With one process 200 ms late, that hits about 100 gathers in each restart, at 500 a second. Without any delay it hits
about one in several restarts. 0.7.0 has it too.

**Cause.** `OwnRecord::Store` waits for `renewal_deadline_` only while there is no registration at all. The first renewal publishes a record without the others, and nothing in it says that more may follow.

**A second case, with another cause.** All hosts of a small cluster file restart, or its only host, while joiners keep serving. For up to about a second, the listed hosts give `kNotFound` for the joiners' shards.
`DirectoryLoader` counts the directory as loaded once every listed peer is verified, and only a founder among joiners waits for other hosts to contact it. 0.7.0 has it too.

**Fix.** For 30 s after the first record of a new incarnation, a lead gives `kUnavailable` for the shards of the previous one that are not renewed; see [the design](../directory-absent-and-unknown.md#renewals).
For the second case, listed hosts wait for their joiners. A process that was over 30 s late, or over 1 s without shard ids, remained absent until the fix of [K2022](bug-2022-late-renewal-after-restart-of-all-hosts.md).

**Tests.** `RenewalTest`, `AbsenceTest.LateProcessWithoutShardIdsAffectsOnlyTheCallsOfItsHost`, and those of K2022. Scripts: `operations/restart_makes_served_shards_absent`, and `operations/restarted_listed_hosts_miss_joiners_shards`, also with `--listed-count 1`.
