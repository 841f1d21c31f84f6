# K525: While every host refuses a repair, idle daemons grow by 1 MB of memory and 0.5 MB of log a second

Status: open
Severity: other

**Found by** the independent, model-run test of stored coflows.

**Symptom.** R3, R6, O4. Four hosts are at 90% of `storage_quota_bytes`, and one is killed. No job runs. In 40 s each of the other three grows by
38 MB of memory and 21 MB of log, which would be 80 GB and 45 GB a day. 0.5.0 does the same. The fix of K371 covers only silent hosts.

**Cause.** Each `kRefused` makes `Repairer::AssignHolder` name another reachable holder after `kRefusalBackoff` (100 ms), for 64 tasks of each holder.
Each change writes a part of the manifest, and `FactTable::ApplyChange` keeps every version until the coflow is forgotten, as in K484.

**Tests.** `history/refused_repairs_grow_logs`.
