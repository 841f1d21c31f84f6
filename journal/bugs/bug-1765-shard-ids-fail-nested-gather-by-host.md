# K1765: Adding `shard_ids` to a service fails its nested gathers by host

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of shards and versions.

**Symptom** Each leaf whose only id differs from that of the aggregator returns `kNotFound`.

**Cause** The id that a gather inherits from its parent was encoded like one that it names.

**Fix** The header marks it, in a way that earlier libraries ignore, and the call may go to the host's only shard. The aggregator needs the new library.

**Tests** `ShardIdTest.ACallWithTheIdOfItsParentGoesToTheHostsOnlyShard`, `RequestHeaderTest`, and `tests/reproductions/operations/shard_ids_fail_nested_gather_by_host.py`.
