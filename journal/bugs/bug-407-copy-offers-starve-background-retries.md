# K407: Retries with an expired urgency starved those of the background

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** While a host copied 400 local flows, its watch of a `finish_late` coflow ended with `outcome_unknown`.
There was no fault.

**Cause.** `RetryLimiter` ordered retries by the end of their urgency even after that end, so above 50 repeats a
second no background retry was ever served.

**Fix.** A retry whose urgency has ended waits with the background, in order of arrival.

**Cost.** None.

**Tests.** `RetryOrderTest.ExpiredUrgenciesDoNotStarveBackgroundRetries`. Script:
`history/local_flows_starve_queries`.
