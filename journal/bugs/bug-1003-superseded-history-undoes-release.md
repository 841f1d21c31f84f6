# K1003: After a `recover` and a lost disk, hosts that return with the old history undo a release

Status: fixed
Severity: wrong answer

**Found by** the [check with an operator](../operator-check.md). Release 0.6.0 has no `recover`; it undoes releases in the similar cases of K2 and K903.

**Symptom.** A host is recovered while its voters are down, and a job releases a flow. The host then loses its disk, and the old voters return before they have
heard of the recovery. `Read` delivers the released flow with the status `complete`. Three orders do that on real daemons:

| Hosts | Down during `recover` | The hosts that stored the new set |
|---|---|---|
| 5 | 1 to 3, deleted from the cluster file and later added again | Host 4 is down |
| 9 | 1 to 4 | Hosts 5 to 8 are down. `Read` fails correctly, and the operator removes them from the file, as the error suggests |
| 9 | 1 to 4 | Hosts 5 to 8 have empty disks |

**Cause.** `recover` stores its set on half of the registrars, and a new directory asks more than half of them. The two groups overlap only while the listed
hosts and their disks stay the same. In the third order no host has any evidence.

**Fix.** The set records the [registrars](../registrars.md) with their directories, so neither the cluster file nor an emptied disk changes who must respond. In the first order `recover` now refuses.
The others end in `unavailable`, which names the missing hosts and `coflow recover`. The same holds if the old voters were only partitioned.

That fix still counted the hosts in `removed_host_ids` as told. On six real daemons, four were stopped or partitioned, and removed for the `recover`. After the release, host 0 lost its disk, the sixth host stopped,
and the four returned. `Read` delivered the flow as `complete`. Removed hosts now count for nothing, and such a recovery needs a [`recovery_id`](../registrars.md#the-recovery-id) in the cluster file.

**Tests.** `SupersededHistoryTest`. Scripts: `history/superseded_history_undoes_release`, which runs the three orders with voters that are down and with partitioned ones, and `history/removed_hosts_undo_release`.
