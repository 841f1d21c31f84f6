# K1877: `coflow explain` blames the lead for a shard that no host serves

Status: fixed
Severity: other

**Found by** the independent, model-run test of the manual's use cases.

**Symptom** The shard is listed as failed on the lead, which never had it.

**Cause** The resolver gives such a shard the local host as its replica.

**Fix** The outcome has no host for such a shard, so `coflow peers` does not count the lead as a straggler either.

**Tests** `CliGatherTest.ExplainBlamesNoHostForAnUnservedShard`. Script: `operations/explain_blames_lead_for_unserved_shard`.
