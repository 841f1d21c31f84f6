# K868: Gathers whose timeout is below the handler's time get feasible ones shed

Status: fixed
Severity: other

**Found by** the independent, model-run test of the core.

**Symptom.** R7, B14: a handler takes 30 ms, and most workers are idle. One job calls it with a timeout of 20 ms. Of another job's
gathers with 300 ms, for the same user and service, 29% to 94% were shed.

**Cause.** Every expiry counted as evidence of a queue, although it only shows that the delay exceeded that gather's timeout. A threshold applies to every timeout.

**Fix.** A lead tracks the least recent delay of a service's gathers. The miss of a gather whose timeout is not above that, or that precedes the lead's first reply from
every shard, shows no overload. Such expiries go to a separate controller, which sheds only such gathers and is not shared. After 3 s of nothing but expiries, a timeout counts as too short again.
In 50 simulated mixes of timeouts and rates, a first version shed at most 0.5% of the feasible gathers, against up to 99%. The separate controller now also spares longer timeouts than have expired.

**Cost.** When handlers become too slow for one lead's timeout, that still looks like an overload for a few seconds. In the 15 `overload` cases of `simulate.py` for gathers, that version's goodput was
unchanged or higher on seed 1.

**Tests.** `SheddingTest.InfeasibleTimeoutsDoNotShedFeasibleOnes` and `.TimeoutThatHasBecomeInfeasibleStopsSheddingOtherLeads` fail without the fix.
`.NewLeadShedsAtAQueueThatAnotherHasLeft` guards the reverse. Script: `gather/short_timeouts_shed_feasible_gathers`.
