# Naming the cause of slow queries

## The problem

Someone who does not know the cause must name it, and its host, from the tools: a slow handler, a full queue, a slow link, a paused host or a slow caller.

## The sources of `coflow peers`

| Source | What it misses |
|---|---|
| The table of outliers | It has no cause. It listed neither a slow handler without a second replica, nor a full queue |
| The lead's recent outcomes: the last reply against the typical one | With two replicas the lead avoids the host, which then held up 1 to 3 of 235 gathers |
| Each host's own state, by a probe | Hosts of 0.6.0, a lossy link, and users without the right to probe |

It uses all three. I considered counters for each host and service at the lead, and did not build them, because they would cost a cache miss for each reply. The outcomes were kept for `coflow explain` anyway, and are summarized only on request.
I also considered a cause in each record of the table. A paused host's own report and the leads' reports would overwrite each other, and the probe made it unnecessary.

One fault has several symptoms, so the causes are tested in a fixed order: a pause explains slow handlers, and a slow handler explains a queue. A link is blamed if the round trip shows it, or if the host is late although its node and its workers are not.

## The slow caller

The node's times end when it has the replies. Each gather already carries the client's recent callback delay, for the load shedder. So the tools use that, which also works with clients of 0.6.0.
A notice for each late gather would be exact, but would add requests just when the job is behind.

I first took the moving average of that delay. It found slow callbacks, but neither of two jobs that were paused for 60 ms in every 260 ms: only 1 and 5 of 220 gathers were running at a pause.
The third-highest of ten one-second maxima was the next rule. In a blind test by a model that had only the manual and the command, 13 of 14 rounds named the right cause and host, and none a wrong host. The miss was a slow caller.
One delay of a quarter of the timeout now counts too. Two paused jobs and one with slow callbacks were then found, and three clusters without a cause had no outlier. The blind test was not repeated.

All of this ran as 12 hosts on one loaded machine, with `lab/diagnosis/plant_cause.py`. The thresholds were chosen on those planted causes, and are untested on a large fleet.

## Stuck services and required replies

`ServiceHealth` calls a service stalled after a few milliseconds, which suits the choice of replicas but not an alert. A worker is *stuck* 1 s after its call's timeout, which no valid handler time explains.
`/health` stays at 200 for that, because one user's service must not take the host from the others; `/health/NAME` fails.

A gather that has its required replies counts as `enough_replies`. Its slack is measured when it had them. Otherwise it would end at its deadline with no slack, and raise `CoflowSlackLow` instead.
