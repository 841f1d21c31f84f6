# K701: If 0.5.0 has recently removed a host, the rolling upgrade of the remaining three never gets its gauges to 0

Status: fixed
Severity: other

**Found by** the independent, model-run test of the fixes of facts and witnesses.

**Symptom.** O5, O12; the fix of K563 is incomplete. Under 0.5.0, host 3 of four is drained and removed, with no fault. The upgrade follows the new
procedure. After its second host, `lagging_witnesses` stays 1 on host 0, for all of the 70 s that the script waits, so the procedure cannot go on.
With two, four or eight remaining hosts it holds.

**Cause.** From reading the code. Two upgraded witnesses of three elect the removed owner's deputy, so `Witness::IsAbandoned` is false. The third runs 0.5.0 and
ignores the deputy, and no host can replace it, so `CountLaggingWitnesses` counts it.

**Fix.** If the owner has left without flows, its deputy does not count a witness that responds to Pings but has ignored its ballot for 10 s and has never voted.
The gauge still counts a witness that is down, and one that another host can replace.

**Cost.** Until the last upgrade, that owner's watermark is on two hosts while the gauges are 0. A witness that cannot write since before the deputy started is not counted for that owner either.

**Tests.** `QuorumTest.RunningWitnessThatIgnoresARemovedOwnerIsNotLagging`, and `history/upgrade_waits_for_removed_hosts_deputy`, which needs `--previous-build-directory` with a build of 0.5.0.
