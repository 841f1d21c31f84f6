# K105: One paused server got gathers to other, idle hosts shed

Status: fixed

**Found by** the independent, model-run test of gathers.

**Symptom.** About 18 of 30 gathers to an idle host were refused.

**Cause.** The lead's sample was that of the second slowest shard, which can be on the slowest host. A host's
rejections also counted as the lead's overload.

**Fix.** The sample is that of the second slowest host; a gather of one host is compared with the last one of another.
That alone left 14 of 30 refused. So 16 demotions in a row by one host count only against that host.

**Cost.** None known.

**Tests.** `GatherRecoveryTest.OneLateHostShedsNoGatherToAnother`. Script: `gather/paused_server_sheds_other_hosts`.

**Regression.** At commit 0c246f63 the script refused 2 and 3 of its 30 gathers in about half of its runs, and none with 0.6.0. A trace showed four demoted gathers in a row starting the lead's threshold.
Once [hosts judged their own overload](../needless-shedding.md), the paused host had a threshold before its first demotion. With a threshold each demotion is a sample, and the first 16 counted against the lead.
Now a demotion counts against the lead only if another host has recently made one too.
