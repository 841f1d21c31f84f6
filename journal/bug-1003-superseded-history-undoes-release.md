# K1003: After a `recover` and a lost disk, hosts that return with the old history undo a release

Status: open
Severity: wrong answer

**Found by** the [check with an operator](operator-check.md). Release 0.6.0 has no `recover`; it undoes releases in the similar cases of K2 and K903.

**Symptom.** A host is recovered while its voters are down, and a job releases a flow. The host then loses its disk, and the old voters return before they have
heard of the recovery. `Read` delivers the released flow with the status `complete`. Three orders do that on real daemons:

| Hosts | Down during `recover` | The hosts that stored the new set |
|---|---|---|
| 5 | 1 to 3, deleted from the cluster file and later added again | Host 4 is down |
| 9 | 1 to 4 | Hosts 5 to 8 are down. `Read` fails correctly, and the operator removes them from the file, as the error suggests |
| 9 | 1 to 4 | Hosts 5 to 8 have empty disks |

**Cause.** `recover` stores its set on half of the registrars, and a new directory asks more than half of them. The two groups overlap only while the listed
hosts and their disks stay the same. In the third order no host has any evidence.

**Remedy.** Erase the data directory of a host that `recover` has left out before it starts again. It is also safe once that host has run beside the recovered one.

**A possible fix.** A new directory could wait for every registrar, or quarantine its flows, if each responding witness has restarted since its last contact with the owner.
That needs a new field, does not cover old voters that were only partitioned, and needs an operator after a power loss of the cluster with one lost disk and one dead host.

**Tests.** Script: `history/superseded_history_undoes_release`, for the first order.
