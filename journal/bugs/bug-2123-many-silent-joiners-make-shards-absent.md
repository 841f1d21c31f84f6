# K2123: A lead that starts while over 128 joiners are cut off reports their shards as absent

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the directory, on 153 daemons. Release 0.7.0 gives `not_found` for the shards of every silent host.

**Symptom** A partition cuts off 150 joiners, and a host on the other side restarts seconds later. Its gathers give `not_found` for 22 of their shards, while the other leads give `unavailable` for all. After 10 minutes, they too give `not_found` for 22.
The manual promises `unavailable` if the last host of a shard has become silent, and names no limit.

**Cause** `HostTable::AddLostRecord` counts each loaded record as expired, and `ExpireTombstone` keeps only 128 of those. It drops them in the order of the load, and not by age. So by the code, once 128 joiners have been killed
in the past, a starting lead can also drop the record of a single host that has just become silent.

**What remains** A load could carry each record's age, and a lead that has dropped a record could remember that its directory is incomplete. No fix has been tried.

**Tests** `operations/many_silent_joiners_make_shards_absent`, which is expected to fail.
