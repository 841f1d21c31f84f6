# K49: The repair gauges are 0 on every host right after the deputy of a lost host loses its disk

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O5: the repair gauges are 0 on every host right after the deputy of a lost host loses its disk. Host 0 is lost, and its witnesses are hosts 1 (the deputy), 2 and 3. They get empty disks in turn, each only after `coflow metrics` has shown the repair gauges as 0 on every running host. Host 0 then returns with an empty disk. With --control, each check of the gauges starts 8 s after the restart.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/gauges_miss_loss_of_deputy.py`, expected to fail.
