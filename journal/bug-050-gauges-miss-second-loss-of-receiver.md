# K50: unrepaired_flows omits the new flows of a lost receiver that returns briefly and fails again

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5: unrepaired_flows omits the new flows of a lost receiver that returns briefly and fails again. Host 0 is down until the repair gauges are 0. It returns, receives flows, and loses its disk at once. When `coflow metrics` shows the gauges as 0 on every running host, the sender gets an empty disk. With --control, host 0 runs for 20 s before it loses its disk.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/gauges_miss_second_loss_of_receiver.py`, expected to fail.
