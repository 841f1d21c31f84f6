# K105: One paused server got gathers to other, idle hosts shed

Status: open

**Found by** the independent, model-run test of gathers.

**Symptom.** About 18 of 30 gathers to an idle host were refused.

**Cause.** The lead's sample was that of the second slowest shard, which can be on the slowest host. A host's
rejections also counted as the lead's overload.

**Fix.** The sample is that of the second slowest host; a gather of one host is compared with the last one of another.
That alone left 14 of 30 refused. So 16 demotions in a row by one host count only against that host.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.OneLateHostShedsNoGatherToAnother`. Script: `gather/paused_server_sheds_other_hosts`.

**Regression.** At commit 0c246f63 the script refused 2 and 3 of its 30 gathers in two of four runs, and none in three runs of 0.6.0. The cause is not found;
[hosts now judge their own overload](../needless-shedding.md). `make test-known-issues` omits the script, because it does not always fail.
