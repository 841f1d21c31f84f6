# K34: Log lines were written into stored flows

Status: fixed

**Found by** the independent, model-run test of field failures
(`tests/reproductions/field/closed_stderr_corrupts_flows.py`).

**Symptom** Daemons that were started with `2>&-` wrote log lines into both copies of a flow.

**Cause** A blob got descriptor 2.

**Fix** `ReserveStandardDescriptors` occupies each closed descriptor from 0 to 2 before a node opens anything,
in an embedded node too. A job that closes one after its node has started is not protected.

**Cost** None.

**Tests** `test_closed_standard_descriptors_are_not_reused`, for the daemon.
