# K118: A restarted lead's catch-up prolonged a priority split to 1.8 s

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: A receiver that had missed a demotion learned of it only after the lead had compared 5,000 coflows with its
witnesses.

**Cause**: A recovering lead announced nothing, because its own disk may be old.

**Fix**: Each query names the status that its host has. An announced status holds in every incarnation, so the
recovering lead relays a low priority at once, to the receivers in its own list and to every host that queries.

**Cost**: One trailing field in each query.

**Tests**: `LeadPriorityTest.RecoveringLeadRelaysTheDemotionThatAnotherReceiverKnows`;
`tests/reproductions/status/lead_catch_up_priority_split.py`.
