# K2152: `coflow gather --output` writes two replies to one file

Status: fixed
Severity: other

**Found by** the independent, model-run test of the clients, as a lead.

**Symptom** With `--shard-ids 40,40`, two requests and `--overwrite`, the second reply replaced the first.

**Cause** A reply's file is named after its shard id.

**Fix** With an output directory, the command refuses a repeated id before it sends anything.

**Tests** `CliGatherTest.RejectsBadArguments`.
