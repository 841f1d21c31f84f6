# K35: An upgrade from 0.3.0 discards a host's flows although no disk is lost

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/operations`.

**Symptom.** O12, B4: an upgrade from 0.3.0 discards a host's flows although no disk is lost. Three hosts run 0.3.0 (--old-build-directory), and host 0 has unreleased flows. They are stopped for the upgrade. Hosts 0 and 1 start the new release, with last_initial_host_id as the changelog advises for a host that is late, and complete one new coflow. Host 0 is then stopped for 20 s, during which host 2 starts. With --control, host 0 keeps running.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/operations/upgrade_skips_conversion.py`, expected to fail.
