# K1742: The repair gauges are 0 while lost spares are unreplaced, so a host loses its quorum

Status: fixed
Severity: wrong answer

**Found by** the independent, model-run test of the operator's tools.

**Symptom.** Promise O5. Three of six hosts are taken down, each after the gauges are 0. The set still names the first two, and has no quorum after
the third.

**Cause.** `lagging_witnesses` and its heartbeats covered only witnesses, and only for an owner that has had facts.

**Fix.** They cover every voter and registrar of every owner.

**Cost.** A scrape sends up to 13 Pings for the host's own set instead of up to 3. After a loss the gauge stays above 0 on more hosts, for up to 19 s
on one without facts.

**Tests.** `QuorumTest.GaugeWaitsUntilALostSpareIsReplaced`, `operations/gauges_ignore_lost_spares`.
