# K2123: A lead that starts while over 128 joiners are cut off reports their shards as absent

Status: open, after 10 minutes
Severity: wrong answer

**Found by** the independent, model-run test of the directory, on 153 daemons. Release 0.7.0 gives `not_found` for the shards of every silent host.

**Symptom** A partition cuts off 150 joiners, and a host on the other side restarts seconds later. Its gathers give `not_found` for 22 of their shards, while the other leads give `unavailable` for all. After 10 minutes, they too give `not_found` for 22.
The manual promises `unavailable` if the last host of a shard has become silent, and names no limit.

**Cause** `HostTable::AddLostRecord` counts each loaded record as expired, and `ExpireTombstone` keeps only 128 of those. It drops them in the order of the load, and not by age. So by the code, once 128 joiners have been killed
in the past, a starting lead can also drop the record of a single host that has just become silent.

**Fix** A load carries the time for which each silent host is still [a member](../directory-absent-and-unknown.md#one-rule), and keeps the records of all members.

**What remains** After 10 minutes, a lead keeps the records of only 128 silent joiners. It cannot tell them from killed ones, so keeping all would take unbounded memory, and remembering the loss would end `not_found` for good.

**Tests** `AbsenceTest.LoadKeepsEveryRecentlyLostJoiner`, and `operations/many_silent_joiners_make_shards_absent`, which is expected to fail with `--without-restart`.
