# K120: A lead that restarted during a partition split a priority for 305 ms

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: A receiver learned of the resumed coflow's demotion only after the next heartbeat.

**Cause**: The lead announced the demotion before it had any participants, and sent each list only once.

**Fix**: A restarted lead announces a low priority or a miss to every receiver of its list, and repeats that until it is
acknowledged.

**Tests**: `LeadPriorityTest.ResumedDemotionReachesAReceiverAfterAPartition`;
`tests/reproductions/status/lead_restart_priority_split.py`.
