# K70: A watch reported `admitted` after the job had seen `complete`

Status: fixed

**Found by** the independent, model-run test of statuses.

**Symptom**: A watch that started while the lead was down, seconds after the completion, got `admitted` and then
`complete`.

**Cause**: A restarted lead reported the time of its recovery as the end of a restored coflow. The watch had started
before that, so it counted as early and got both steps.

**Fix**: The lead reports an ending of an earlier incarnation as older than any watch. Only a watch that has seen the
coflow run gets the decision.

**Tests**: `LeadRecoveryTest.WatchThatStartsDuringARestartGetsOnlyTheEnding`;
`tests/reproductions/status/watch_reports_admitted_after_end.py`.
