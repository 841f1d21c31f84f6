# K2065: The awaited shards of a stopped joiner survive only one load

Status: fixed
Severity: wrong answer

**Found by** an independent, model-run test of the fixes for absent shards, versions and Dask.

**How it showed.** A joiner stops cleanly while its process runs, and two listed hosts restart in turn. The second answers `not_found` within the 30 s. 0.7.0 has it too.

**Cause.** A loading host keeps the renewal entry but not the tombstone, and `RecordPuller::HandleQuery` sends only the entries of hosts with a record.

**Fix.** A page of a load has the renewal entries of its range of hosts, with or without a record, within the same size limit.

**Tests.** `AbsenceTest.AwaitedShardsOfStoppedJoinersSurviveRepeatedLoads`. Script: `operations/second_load_forgets_stopped_joiners_shard`.
