# Absent and unknown in the directory

**Problem.** The directory had one flag, "loaded", which a timeout also set. It decided both whether a host gossips and whether it may say that nobody serves a shard.
So a failed load, a partition or a seed's restart gave `not_found` for served shards (K1775, K1781, K1864), and `invalid_argument` for running hosts (K1771, K1772, K1792).

**Decision.** The two questions are separate. A load that is overdue makes the directory *partial*: the host publishes, gossips and runs the gathers that it can resolve, as before.
Only evidence makes it *loaded*, and every error that rests on a missing record passes `Directory::ExplainAbsence`.

| Evidence | Why it suffices |
|---|---|
| A whole pull from a loaded host | By induction |
| All listed peers, or 16, have inactive directories; or half of them after 1 s | A running cluster activates every host that it reaches |
| For a listed host without a new data directory: the rows above and below, but only after 3 s | If all listed hosts restart together, only joiners have the records (seed 6104193) |
| After 1 s, every source that responds is loading too, and none has `awaits_silent_hosts` | All have started together |
| A seed without other seeds has not been contacted for 3 s | Hosts contact a lost seed every second |

A suspected host's last record stays in a second index, so its shards are `unavailable`. A load copies these records too.

**Rejected.**
- Waiting for a loaded source without any other end: hosts that start together would wait for each other.
- A fixed limit on the wait: the second joiner of K1775 cannot tell a chain from a cycle, and would answer wrongly after the limit. The flag `awaits_silent_hosts` tells them apart.
  It is not passed on, because a seed that restarts through its own joiner would then wait for itself.
- `unavailable` for every unknown shard while any listed host is lost. In a large fleet one always is, so `not_found` would disappear.
- Holding a gather until its deadline: one unknown shard would cost the replies of all others.

**What failed.** Probing all seeds made two joiners with one id displace each other's verification at both seeds, so neither record arrived (seed 3100104 of `shards`).
A host that sees a restart of a joiner without a record now fetches that record.

"A running cluster activates every host" was false at first: a listed host whose predecessors on all rings were joiners stayed inactive for 5 s (seed 4300168).
A listed host that starts to gossip now sends digests to the listed hosts without a record that follow it at the distances 1, 2, 4 and so on.

**Costs.**
- A gather for an unserved shard waits up to 1 s after a simultaneous start, and up to 3 s on a new cluster of joiners or of hosts without data directories, as do `ListHosts` and `coflow hosts` there.
- The shards of a killed host are `unavailable` until it returns, is removed from the cluster file, or is displaced by 128 later joiners.

**Limits.** A lead that has lost only a minority still answers `not_found` for a shard that a lost host took on after the partition began. No host on its side has seen that registration.
The same holds for all shards of a lost host if the lead has since loaded from a host of 0.7.0.

## Renewals

**Problem.** A new incarnation starts without registrations, and its processes renew them later. Three places took that gap for a withdrawal: the host's refusal of a call (K2005), the leads (K2006, K1966),
and the host as a lead (K2007).

**Decision.** Only a process withdraws its registration, so only a later record of the *same* incarnation shows that. What disappears with an incarnation goes to the `RenewalTable` for 30 s, the time after which
an access list also counts as ended. A shard leaves the table when its host lists it again, or when another host takes it on. If the host is silent at the end, its shards join its lost record.
A host fills its own entry from its previous record, and a load copies the entries with their remaining times. The departure of a joiner counts as the end of an incarnation, since its daemon may be restarting.

| Option | Why not |
|---|---|
| A flag in the record while the host awaits renewals | It names no shards, so a rolling restart would make every unserved shard `unavailable` |
| The host publishes the shards that it awaits | It does not know them if it publishes before its load ends, after a departure, or under another id |
| Await a departed joiner's shards only if its last record has `is_stopping` | The ShutdownFrame overtakes that record, and the hosts then pass on only the tombstone |
| Await without a limit | The shards of a process that has ended during the restart would never be absent |

**Costs.** The shards of a process that ends while its daemon is down, or with its joiner, can be `unavailable` for 30 s before they are `not_found`. No record has the registrations without ids,
so a host that may have restarted answers `unavailable` for every service that it lacks in its first second.

**Limits.** If all hosts restart together, no record survives, and a process that renews over 3 s late is `not_found` meanwhile (K2022). So is one that renews over 30 s late, or a service without ids that is over 1 s late.
