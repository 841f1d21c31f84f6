# K445: Drains exited with 0 although their hosts had the only record of a lost lead's success

Status: fixed

Severity: lost data

**Found by** the independent, model-run test of operations.

**Symptom**: A coflow completed while one receiver was down. The lead was lost and declared removed, and its witnesses
were drained and removed in turn. The receiver returned, and its `Read` was `outcome_unknown` for good.

**Cause**: The fix of K7 depends on the replicas of an absent lead, which no drain waited for, and which were freed
after `copy_retention`.

**Fix**: Each witness of a lead that has left the cluster file asks the receivers of its unacknowledged successes
whether they have the outcome. That also makes them search for it. Until all have answered, or have left too, the
witness keeps the replica and cannot finish a drain.

**Cost**: One new frame. These replicas are not rebuilt, so while the receiver stays down, the success depends on the
witnesses that the lead had.

**Tests**: `LostLeadTest.WitnessesKeepTheSuccessUntilEveryReceiverHasIt`. Script:
`tests/reproductions/operations/drains_discard_success_of_lost_lead.py`.
