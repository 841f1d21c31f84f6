# K119: A partition that outlasted the deadline by `retry_period` split a priority for 900 ms

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: After the heal, some senders of a `finish_late` coflow kept the normal priority.

**Cause**: The announcement of the miss expired while the coflow still ran, and the receiver's own query backs off for
up to 1 s.

**Fix**: That announcement lasts for as long as the coflow can run.

**Cost**: A lead can remember such a coflow for `copy_retention` if a participant never returns.

**Tests**: `LeadPriorityTest.MissReachesAReceiverAfterAPartitionThatOutlastsTheRetryPeriod`;
`tests/reproductions/status/long_partition_priority_split.py`.
