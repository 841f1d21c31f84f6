# K1110: A drain waits for another host's witness set, and does not name its missing hosts

Status: fixed
Severity: other

**Found by** the [simulation of 2,000 hosts](../voter-placement.md).

**Symptom.** The draining host is a witness of a host that is down together with another two of its witnesses, or most of its voters. `coflow drain` runs into its timeout, and reports only
that the host is still a witness. Nothing is lost. A drain that starts within `host_loss_timeout` of a failure also waits until a deputy has taken over that host's set.

**Cause.** Only a change of that set can remove the draining host, and its deputy has no quorum. The deputy's diagnosis does not reach the drain.

**Fix.** Once the draining host's deputy has lacked a quorum for four ticks, the drain exits with 8, and names that host and its missing voters. The wait for the takeover remains.

**Tests.** `DrainedWitnessTest.DrainNamesTheMissingVotersOfASilentHost`. Script: `history/drain_waits_for_set_without_quorum`.
