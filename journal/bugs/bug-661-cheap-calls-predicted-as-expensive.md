# K661: Workers rejected cheap calls as expensive ones

Status: fixed
Severity: other

**Found by** the independent, model-run review of the tests: b0af6ce had lowered a test's limit from 350 complete gathers to 320. It had 347.

**Symptom**: In the simulator, calls of 2 ms that had waited beside calls of 30 ms were predicted to take 20 ms, and rejected.

**Cause**: A lead sends its estimate of the cost after an overrun, so a host's regression had only samples of expensive gathers, and
almost no slope. The renewal of a grant then brought the estimate of a cheap gather, far outside the range of those samples.

**Fix**: Outside that range, the prediction is proportional to the lead's estimate.

**What failed**: The same rule for a caller's hint made the model follow a useless one.

**Tests**: `WorkerTest.SampleRevealsAnExpensiveGatherWithoutAHint`, with its limit of 350 again.
