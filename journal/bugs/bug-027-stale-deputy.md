# K27: A deputy that was cut off replaced the witnesses unread

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** One disk loss among six hosts lost every coflow that completed while the deputy was cut off.

**Cause.** `Deputy::is_caught_up_` survived a new election.

**Fix.** A deputy catches up again after each election and each adopted set.

**Cost.** One more comparison before a change of the set.

**Tests.** `QuorumTest.DeputyThatWasCutOffReadsTheWitnessesBeforeItReplacesThem`, in which 5 of 24 heal times lose the flow without the fix;
`tests/reproductions/status/stale_deputy_discards_facts.py`.
