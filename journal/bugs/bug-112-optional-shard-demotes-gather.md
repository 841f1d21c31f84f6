# K112: The slow link of an optional shard demoted the whole gather

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** With `required_reply_count` 1 of 2, the gather was demoted and got no reply.

**Cause.** A port's proposal always demoted, whereas that of a worker queue only dropped its shard.

**Fix.** A port's proposal drops the shards of its host, and demotes only if the gather needs them. An egress port
that may carry large requests for other hosts still demotes.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.SlowLinkOfAnOptionalShardDemotesNothing`. Script:
`gather/optional_shard_demotes_gather`.
