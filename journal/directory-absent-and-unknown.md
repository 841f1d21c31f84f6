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
- Holding a gather until its deadline: one unknown shard would cost the replies of all others.

**What failed.** Probing all seeds made two joiners with one id displace each other's verification at both seeds, so neither record arrived (seed 3100104 of `shards`).
A host that sees a restart of a joiner without a record now fetches that record.

"A running cluster activates every host" was false at first: a listed host whose predecessors on all rings were joiners stayed inactive for 5 s (seed 4300168).
A listed host that starts to gossip now sends digests to the listed hosts without a record that follow it at the distances 1, 2, 4 and so on.

**Costs.**
- A gather for an unserved shard waits up to 1 s after a simultaneous start, and up to 3 s on a new cluster of joiners or of hosts without data directories, as do `ListHosts` and `coflow hosts` there.

## Renewals

**Problem.** A new incarnation starts without registrations, and its processes renew them later. Three places took that gap for a withdrawal: the host's refusal of a call (K2005), the leads (K2006, K1966),
and the host as a lead (K2007).

**Decision.** Only a process withdraws its registration, so only a later record of the *same* incarnation shows that. What disappears with an incarnation goes to the `RenewalTable` for 30 s, the time after which
an access list also counts as ended. A shard leaves the table when its host lists it again.
A host fills its own entry from its previous record, and a load copies the entries with their remaining times. The departure of a joiner counts as the end of an incarnation, since its daemon may be restarting.

| Option | Why not |
|---|---|
| The host publishes the shards that it awaits | It does not know them if it publishes before its load ends, after a departure, or under another id |
| Await a departed joiner's shards only if its last record has `is_stopping` | The ShutdownFrame overtakes that record, and the hosts then pass on only the tombstone |
| Await without a limit | The shards of a process that has ended during the restart would never be absent |

**Costs.** The shards of a process that ends while its daemon is down, or with its joiner, can be `unavailable` for 30 s before they are `not_found`. No record has the registrations without ids,
so a host that may have restarted answers `unavailable` for every service that it lacks in its first second.

## One rule

**Problem.** `not_found` was the default, and each fix added a case in which it was not: lost hosts and their replacements, most hosts lost, an earlier record that arrives late, a host's first second. Every independent test found a further one
(K1954, K1966, K1968, K2001, K2005 to K2007, K2022, K2060, K2065).

**Decision.** The default is `unavailable`. `not_found` needs a loaded directory with a live and complete record of every member (`HostTable::IsUnconfirmed`), and no sign of a missed change: a pause, lost datagrams, or a refusal by a listed replica. A version of weight 0 takes the place of others on the same evidence (K2110, K2111).

Only a host can know that its record is complete, and a timeout cannot tell it: a paused process renews at any time. So a serving client holds a byte-range lock on the directory of the daemon's socket,
at an offset that names the incarnation that has confirmed its registrations. The kernel keeps the lock through the daemon's restart and the process's pause, and drops it when the process ends. A daemon that sees a lock
of another incarnation sets `awaits_renewals` in its record, and checks again every 20 ms. A new cluster has no locks, so it waits for nothing.

| Option | Why not |
|---|---|
| Every start awaits renewals for 30 s | A new cluster would give no `not_found` for that long, and a longer pause is still wrong |
| The daemon stores its record | Joiners have no data directory, and it does not show whether a process still runs |
| The daemon stores the ids of the processes | They mean nothing across PID namespaces, and a process can close its client while the daemon is down |
| A lock file | Every user must be able to open it, and nobody can safely remove it |
| Delete the `RenewalTable` too | Libraries and daemons of 0.7.0 hold and see no locks, which is the state in every upgrade. A joiner that has stopped publishes nothing |
| A silent joiner stays a member | One killed job would end `not_found` for good |

The rule has replaced the test for a lost majority, the rules for other versions of lost hosts, and the transfer of awaited shards between hosts and into lost records.
Deleting the fix of K2060 too was wrong, because a library of 0.7.0 needs it (K2191).

**Costs.** An unserved shard is `unavailable` while any listed host is down, for 10 minutes after a joiner is killed, and while any serving process is paused across its daemon's restart. A large fleet will often be in such a state.
The error still names the shard and the service, and failover treats both codes alike. A serving client holds one more descriptor.

**Limits.**
- A lead cannot know of a partition before a host is suspected, nor at all while the directory is inactive (K1954).
- A joiner has no cluster file, so it knows of a listed host only through a record, and for 10 minutes of silence. After all other hosts restart, nobody knows of a joiner that stays silent for over 3 s.
- A process with a library of 0.7.0, or without read access to the socket's directory, has only the 30 s of the `RenewalTable`.
