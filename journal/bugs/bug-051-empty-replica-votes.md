# K51: A returning witness discarded the last replica

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom.** Two disk losses 65 s apart lost an acknowledged flow.

**Cause.** An empty replica counted in a deputy's read quorum, so the deputy replaced the only complete one.

**Fix.** Once the owner has had facts, a replica without a watermark counts only if every witness was
compared.

**Cost.** While one witness is empty and another is silent, neither a deputy nor a starting owner catches up.

**Tests.** `QuorumTest.EmptyReplicaDoesNotOutvoteTheLastCompleteOne`,
`tests/reproductions/status/returning_witness_discards_last_replica.py`.
