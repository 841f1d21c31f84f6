# K407: While a host copies many local flows, its watches of late coflows end with `outcome_unknown`

Status: open
Severity: wrong answer

**Found by** the independent, model-run test of the core.

**Symptom.** Promise S20, with no fault; 0.5.0 does the same. A bulk coflow sends 400 flows from a host to itself. A watch on that
host of a `finish_late` coflow with the same lead fails with `outcome_unknown` ("restarted, is unreachable"), although the lead is
healthy and the coflow then finishes. In a load test on two hosts, `Send`s and `Read`s failed likewise, and the repair gauges stayed
above 0 for 57 s after a partition; that may have this cause too.

**Cause.** `RetryLimiter` orders a peer's retries by the end of their urgency, even after that end. Each waiting CopyOffer repeats once
a second with an expired urgency, and so precedes every retry with `Urgency::kBackground`. The credit of 2 + 1/8 of the queue
per 40 ms settles at the rate of those repeats, so above about 50 a second the last entries are never served. They include the view's
queries, and the retries of repairs, searches and announcements of success.

**Tests.** `history/local_flows_starve_queries`, expected to fail.
