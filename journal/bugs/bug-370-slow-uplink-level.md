# K370: Under overloaded rack uplinks, stored coflows were admitted and then missed

Status: fixed
Severity: other

**Found by** `OverloadTest.MostQueriesCrossOverloadedUplinksInTime`, which began to fail after unrelated fixes.

**Symptom.** The test needs 70% on time. In eight random streams of its scenario, 0.5.0 has 66% to 83% and fails in
two; with the other fixes of 0.6.0 it was 65% to 73%.

**Cause.** The uplink's overload level rose too slowly. The ports kept admitting large coflows until resends filled
the uplink.

**Fix.** The level rises six times as fast, which gave 73% to 87% in six streams. Three times gave 69% to 89%, and
twelve times 70% to 87%. A stronger slowdown changed little. The test is unchanged.

**Cost.** None measured: gathers in the same scenario have 86% before and after. The control still has two stable
states.

**Tests.** `OverloadTest.MostQueriesCrossOverloadedUplinksInTime`.
