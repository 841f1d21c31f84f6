# K51: Manifests survive disk losses that are more than host_loss_timeout apart

Status: open

**Found by** the independent, model-run test whose scripts are in `tests/reproductions/status`.

**Symptom.** S10, B4: manifests survive disk losses that are more than host_loss_timeout apart. 1. Host 3 is down for a moment, so hosts 0, 1 and 2 commit a flow from host 5 to host 0. 2. Hosts 0 and 2 crash, and host 1 loses its disk. A deputy replaces host 2 as a witness. 3. Host 2 returns with its replica, and every gauge is 0 on the running hosts. 4. A minute after the first disk loss, host 0 returns with an empty disk. With --control, host 2 does not crash.

**Cause and fix.** The cause is not confirmed, and no fix has landed.

**Tests.** `tests/reproductions/status/returning_witness_discards_last_replica.py`, expected to fail.
